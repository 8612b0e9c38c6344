/** Administrative reads and writes of instances. */
@NullMarked
package dev.pawl.engine.instances;

import org.jspecify.annotations.NullMarked;
