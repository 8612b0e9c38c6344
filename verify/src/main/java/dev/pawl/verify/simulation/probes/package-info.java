/** Short scenarios that each check one promise. */
@NullMarked
package dev.pawl.verify.simulation.probes;

import org.jspecify.annotations.NullMarked;
