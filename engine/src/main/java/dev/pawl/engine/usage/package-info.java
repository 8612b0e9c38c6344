/** What a partition reports of its streams' usage. */
@NullMarked
package dev.pawl.engine.usage;

import org.jspecify.annotations.NullMarked;
