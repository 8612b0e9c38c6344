/** Where the keys of one stream belong. */
@NullMarked
package dev.pawl.protocol.routing;

import org.jspecify.annotations.NullMarked;
