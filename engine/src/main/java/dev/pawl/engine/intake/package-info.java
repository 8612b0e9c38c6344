/** Admits and deduplicates messages, and answers their senders. */
@NullMarked
package dev.pawl.engine.intake;

import org.jspecify.annotations.NullMarked;
