/** What a partition remembers of the messages that it has applied. */
@NullMarked
package dev.pawl.engine.state.sources;

import org.jspecify.annotations.NullMarked;
