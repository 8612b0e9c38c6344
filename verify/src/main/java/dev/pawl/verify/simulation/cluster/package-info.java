/** Simulated machines and their network, and the monitors of what they store. */
@NullMarked
package dev.pawl.verify.simulation.cluster;

import org.jspecify.annotations.NullMarked;
