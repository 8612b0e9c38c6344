/** The catalog's rows, its immutable view and its replicated state machine. */
@NullMarked
package dev.pawl.control.catalog;

import org.jspecify.annotations.NullMarked;
