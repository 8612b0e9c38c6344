/** What clients sent and got back, and the guests' models. */
@NullMarked
package dev.pawl.audit.history;

import org.jspecify.annotations.NullMarked;
