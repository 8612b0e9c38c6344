/** The cluster's status, as an operator sees it. */
@NullMarked
package dev.pawl.control.status;

import org.jspecify.annotations.NullMarked;
