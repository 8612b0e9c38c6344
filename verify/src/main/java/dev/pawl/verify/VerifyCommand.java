package dev.pawl.verify;

import dev.pawl.verify.faults.FaultsCommand;
import dev.pawl.verify.rollout.RolloutCommand;
import dev.pawl.verify.simulation.SimulateCommand;
import dev.pawl.verify.soak.SoakCommand;
import picocli.CommandLine.Command;

/** {@code pawl verify}. */
@Command(
    name = "verify",
    description = "Check the guarantees under faults.",
    subcommands = {
      SimulateCommand.class,
      FaultsCommand.class,
      SoakCommand.class,
      RolloutCommand.class
    })
public final class VerifyCommand {}
