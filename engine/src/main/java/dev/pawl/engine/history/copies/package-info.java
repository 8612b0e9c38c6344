/** The rules by which the copy of an instance runs its history in a rebuild or a backtest. */
@NullMarked
package dev.pawl.engine.history.copies;

import org.jspecify.annotations.NullMarked;
