/** The benchmark workloads: their tenants, modules, traffic, payloads and models. No I/O. */
@NullMarked
package dev.pawl.bench.workload;

import org.jspecify.annotations.NullMarked;
