/**
 * The catalog's definitions, the stored formats and the memory pools, as the modules of a node
 * share them.
 */
@NullMarked
package dev.pawl.protocol.node;

import org.jspecify.annotations.NullMarked;
