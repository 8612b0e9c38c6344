package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.CandidateModules;
import dev.pawl.engine.directory.ModuleProvider;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.StateVersions;
import dev.pawl.sandbox.api.Trap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Guests that interpret their input as commands separated by semicolons, such as {@code size 8;
 * write 0 abc; emit x}. A module's hash is the script of its {@code on_upgrade}, and a timer emits
 * its id. In a message, {@code $version} stands for that script, so that versions can differ. In
 * that script, {@code $config} is the configuration, and the command {@code $trap} traps only in an
 * upgrade.
 */
final class ScriptedGuests
    implements GuestRuntime, GuestExecutor, ModuleProvider, CandidateModules {
  /** The upgrade script of a module that does not export {@code on_timer}. */
  static final String WITHOUT_ON_TIMER = "log without-on_timer";

  /** Deletes its instance. A timer with a higher id forwards a message and sets the id below it. */
  static final int EXPIRING_TIMER_ID = 10_000;

  /** Deletes its instance, and emits {@code expired}. */
  static final int ALERTING_EXPIRY_TIMER_ID = 9_999;

  /** Sets itself again for the next millisecond, and emits 60,000 bytes. */
  static final int FLOODING_TIMER_ID = 9_998;

  private record Module(String upgradeScript, StateVersions layouts) implements GuestModule {
    Module(String upgradeScript) {
      this(upgradeScript, null);
    }

    @Override
    public StateVersions getStateVersions() {
      return layouts;
    }

    @Override
    public boolean hasCallback(Callback callback) {
      return callback != Callback.TIMER || !upgradeScript.equals(WITHOUT_ON_TIMER);
    }
  }

  private final Map<Long, Module> candidatesById = new HashMap<>();
  private final Runnable sliceListener;
  private long requiredFuel;
  private long fuelUsed;
  private Trap lastTrap;

  /** {@code sliceListener} runs in each slice of each callback. */
  ScriptedGuests(Runnable sliceListener) {
    this.sliceListener = sliceListener;
  }

  @Override
  public GuestModule load(byte[] wasm, ExecutionLevel level, byte[] config) {
    return new Module(new String(wasm, UTF_8));
  }

  @Override
  public GuestModule findModule(CodeId code) {
    return new Module(code.sha256().replace("$config", code.configSha256()));
  }

  @Override
  public CandidateModules getCandidates() {
    return this;
  }

  /** The configuration is empty, or has the current and the oldest state version as its bytes. */
  @Override
  public void addCode(int tenantId, long codeId, CandidateCode code) {
    byte[] config = code.config();
    StateVersions layouts = config.length == 0 ? null : new StateVersions(config[0], config[1]);
    candidatesById.put(codeId, new Module(new String(code.binary(), UTF_8), layouts));
  }

  @Override
  public boolean hasCode(int tenantId, long codeId) {
    return candidatesById.containsKey(codeId);
  }

  @Override
  public String findSha256(int tenantId, long codeId) {
    return candidatesById.get(codeId).upgradeScript();
  }

  @Override
  public GuestModule findModule(int tenantId, long codeId) {
    return candidatesById.get(codeId);
  }

  @Override
  public GuestExecutor createExecutor() {
    return new ScriptedGuests(sliceListener);
  }

  @Override
  public long getFuelUsed() {
    return fuelUsed;
  }

  @Override
  public Trap getTrap() {
    return lastTrap;
  }

  @Override
  public boolean start(
      GuestModule module,
      Callback callback,
      int argument,
      long fuelLimit,
      long sliceFuel,
      GuestHost host) {
    fuelUsed = requiredFuel = 0;
    lastTrap = runScript(module, callback, argument, host);
    return resume(sliceFuel);
  }

  @Override
  public boolean resume(long sliceFuel) {
    sliceListener.run();
    fuelUsed = Math.min(requiredFuel, fuelUsed + sliceFuel);
    return fuelUsed == requiredFuel;
  }

  private Trap runScript(GuestModule module, Callback callback, int argument, GuestHost host) {
    if (!module.hasCallback(callback)) {
      return null;
    }
    byte[] input = new byte[host.getInputSize()];
    host.readInput(input, 0, 0, input.length);
    String script =
        switch (callback) {
          case MESSAGE ->
              new String(input, UTF_8)
                  .replace("$version", ((Module) module).upgradeScript().replace("$trap", "log"));
          case TIMER -> getTimerScript(argument);
          case UPGRADE ->
              ((Module) module)
                  .upgradeScript()
                  .replace("$previous", "v" + argument)
                  .replace("$trap", "trap");
        };
    requiredFuel = 100;
    try {
      script
          .replace(';', '\n')
          .lines()
          .forEach(command -> execute(command.strip().split(" ", -1), host));
      return null;
    } catch (Trap trap) {
      return trap;
    }
  }

  private static String getTimerScript(int id) {
    if (id > EXPIRING_TIMER_ID) {
      return "timer " + (id - 1) + " 10; send last total append x";
    }
    return switch (id) {
      case EXPIRING_TIMER_ID -> "size 0";
      case ALERTING_EXPIRY_TIMER_ID -> "size 0; emit expired";
      case FLOODING_TIMER_ID -> "timer " + id + " 0; zeros 60000";
      case 100 -> "append T; emit T";
      case 199 -> "timer 100 1000";
      case 101 -> "timer 101 0";
      default -> id < 0 ? "trap timer" : "emit timer" + id;
    };
  }

  private void execute(String[] words, GuestHost host) {
    byte[] text = words[words.length - 1].getBytes(UTF_8);
    switch (words[0]) {
      case "size" -> host.resizeState(Integer.parseInt(words[1]));
      case "write" -> host.writeState(Integer.parseInt(words[1]), text, 0, text.length);
      case "append" -> append(host, text);
      case "prepend" -> {
        byte[] state = readState(host);
        host.resizeState(0);
        append(host, text);
        append(host, state);
      }
      case "hash" -> {
        byte[] hash = Integer.toString(Arrays.hashCode(readState(host))).getBytes(UTF_8);
        host.emit(hash, 0, hash.length);
      }
      case "random" ->
          append(host, (host.nextRandom() + "@" + host.getNowMillis()).getBytes(UTF_8));
      case "emit" -> host.emit(text, 0, text.length);
      case "zeros" ->
          host.emit(new byte[Integer.parseInt(words[1])], 0, Integer.parseInt(words[1]));
      case "send" -> send(host, words);
      case "log" -> host.log(text, 0, text.length);
      case "timer" ->
          host.setTimer(Integer.parseInt(words[1]), host.getNowMillis() + Long.parseLong(words[2]));
      case "cancel" -> host.cancelTimer(Integer.parseInt(words[1]));
      case "burn" -> requiredFuel = Long.parseLong(words[1]);
      case "trap" -> throw new Trap(words[1]);
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    }
  }

  /** {@code send STREAM KEY SCRIPT...}, where a comma in the script stands for a semicolon. */
  private static void send(GuestHost host, String[] words) {
    String script = String.join(" ", List.of(words).subList(3, words.length)).replace(',', ';');
    byte[] memory = (words[1] + words[2] + script).getBytes(UTF_8);
    int keyStart = words[1].length();
    int scriptStart = keyStart + words[2].length();
    host.send(
        memory, 0, keyStart, keyStart, words[2].length(), scriptStart, memory.length - scriptStart);
  }

  private static byte[] readState(GuestHost host) {
    byte[] state = new byte[host.getStateSize()];
    host.readState(state, 0, 0, state.length);
    return state;
  }

  private static void append(GuestHost host, byte[] text) {
    int size = host.getStateSize();
    host.resizeState(size + text.length);
    host.writeState(size, text, 0, text.length);
  }
}
