/** An event loop's view of the catalog: streams, their modules and versions. */
@NullMarked
package dev.pawl.engine.directory;

import org.jspecify.annotations.NullMarked;
