/**
 * A deterministic simulation of a whole cluster: production nodes, clients and faults on one
 * thread, driven by one seed. {@link dev.pawl.verify.simulation.Simulation} is the entry point.
 */
@NullMarked
package dev.pawl.verify.simulation;

import org.jspecify.annotations.NullMarked;
