/**
 * Records what clients send and get back while something else injects faults, and checks that
 * history against each {@link dev.pawl.audit.history.Promise}. It uses only Pawl's public
 * interfaces.
 */
@NullMarked
package dev.pawl.audit;

import org.jspecify.annotations.NullMarked;
