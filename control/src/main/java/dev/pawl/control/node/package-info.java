/** What every node does to join its cluster, follow the catalog and describe itself. */
@NullMarked
package dev.pawl.control.node;

import org.jspecify.annotations.NullMarked;
