/** Takes a restarted replica from recovering to normal. */
@NullMarked
package dev.pawl.replication.recovery;

import org.jspecify.annotations.NullMarked;
