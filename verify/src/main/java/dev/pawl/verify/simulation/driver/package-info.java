/** Acts on a simulated cluster: as a client, as its operator, and with faults. */
@NullMarked
package dev.pawl.verify.simulation.driver;

import org.jspecify.annotations.NullMarked;
