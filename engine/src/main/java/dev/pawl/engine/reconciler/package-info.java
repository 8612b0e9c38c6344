/** Confirms the catalog's revisions, and drops what it no longer defines. */
@NullMarked
package dev.pawl.engine.reconciler;

import org.jspecify.annotations.NullMarked;
