/** Brings the catalog's changes into force on the partitions. */
@NullMarked
package dev.pawl.control.revisions;

import org.jspecify.annotations.NullMarked;
