/**
 * Checks the guarantees from outside: real processes fail under load, and what the public client
 * sends and receives is compared with a model. It shares no code with the simulator. {@link
 * dev.pawl.verify.faults.FaultsCommand} is the entry point.
 */
@NullMarked
package dev.pawl.verify.faults;

import org.jspecify.annotations.NullMarked;
