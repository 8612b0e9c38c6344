/** The runs with accepted losses, pipelines, backups and rollouts. */
@NullMarked
package dev.pawl.verify.simulation.modes;

import org.jspecify.annotations.NullMarked;
