/** The record of what clients sent and saw, and the model that it must match. */
@NullMarked
package dev.pawl.verify.simulation.model;

import org.jspecify.annotations.NullMarked;
