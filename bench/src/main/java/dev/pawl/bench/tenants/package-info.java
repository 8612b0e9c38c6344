/** The {@code tenants} workload: rules as tenants write them, their traffic, and their oracle. */
@NullMarked
package dev.pawl.bench.tenants;

import org.jspecify.annotations.NullMarked;
