/** Fair scheduling of tenants' work on an event loop. */
@NullMarked
package dev.pawl.engine.schedule;

import org.jspecify.annotations.NullMarked;
