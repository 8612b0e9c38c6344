/** Delivers the outputs of subscriptions to their webhooks. */
@NullMarked
package dev.pawl.connectors.webhook;

import org.jspecify.annotations.NullMarked;
