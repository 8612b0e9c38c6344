/** Producer, consumer and admin library. */
@NullMarked
package dev.pawl.client;

import org.jspecify.annotations.NullMarked;
