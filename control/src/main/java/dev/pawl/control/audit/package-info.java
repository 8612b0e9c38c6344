/** Describes administrative changes, and records them in the catalog's audit log. */
@NullMarked
package dev.pawl.control.audit;

import org.jspecify.annotations.NullMarked;
