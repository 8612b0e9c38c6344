/** What a leader gives its features: the open entry, calls, queues and the catalog's streams. */
@NullMarked
package dev.pawl.engine.runtime;

import org.jspecify.annotations.NullMarked;
