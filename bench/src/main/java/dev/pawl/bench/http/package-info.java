/** A run through the HTTP API. */
@NullMarked
package dev.pawl.bench.http;

import org.jspecify.annotations.NullMarked;
