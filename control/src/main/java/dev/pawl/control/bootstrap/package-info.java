/** Forms a cluster, and brings nodes into it. */
@NullMarked
package dev.pawl.control.bootstrap;

import org.jspecify.annotations.NullMarked;
