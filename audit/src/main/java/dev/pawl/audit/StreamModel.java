package dev.pawl.audit;

import static dev.pawl.audit.Answer.Status.DONE;
import static dev.pawl.protocol.ErrorCode.INVALID_ARGUMENT;
import static dev.pawl.protocol.ErrorCode.NOT_FOUND;
import static dev.pawl.protocol.ErrorCode.NO_MODULE;

import dev.pawl.audit.Operation.Effect;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.ModuleModel;
import dev.pawl.audit.history.TraceGuest.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one stream name with one module name stands for, and the operations on it. Immutable.
 *
 * <p>A change leaves alone an object whose creation started after the change had resolved its
 * names. That matters for an unknown one, which may take effect later.
 *
 * @param createdAtNanos the start of the request that created the stream
 * @param outputs by key; nobody commits them
 */
record StreamModel(
    long createdAtNanos, @Nullable ModuleModel module, Map<String, List<Entry>> outputs) {
  static final StreamModel ABSENT = new StreamModel(Interval.NEVER, null, Map.of());

  /** The result of a deploy or rollback. */
  record Deployment(int versionNumber, int build, boolean isChanged) {}

  static Operation<StreamModel> deployBuild(int build, boolean resetsState, Answer answer) {
    return new Operation<>(
        "deploy build " + build + (resetsState ? " with reset" : ""),
        answer,
        state -> {
          long startNanos = answer.interval().startNanos();
          ModuleModel module = state.module;
          if (module == null) {
            return new StreamModel(
                    state.exists() ? state.createdAtNanos : startNanos, null, state.outputs)
                .replaceModule(ModuleModel.create(startNanos, 1, build));
          }
          if (module.createdAtNanos() > answer.getResolvedByNanos()) {
            return new Effect<>(state, NOT_FOUND);
          }
          int number = module.getCurrentVersion().number() + 1;
          ModuleModel next =
              resetsState
                  ? ModuleModel.create(module.createdAtNanos(), number, build)
                  : module.deployBuild(build).orElse(null);
          return next == null ? new Effect<>(state, INVALID_ARGUMENT) : state.replaceModule(next);
        });
  }

  static Operation<StreamModel> rollBackDeploy(Answer answer) {
    return new Operation<>(
        "roll back",
        answer,
        state -> {
          ModuleModel module = state.resolveModule(answer);
          ModuleModel next = module == null ? null : module.rollBackDeploy().orElse(null);
          return next == null ? new Effect<>(state, NOT_FOUND) : state.replaceModule(next);
        });
  }

  static Operation<StreamModel> removeModule(Answer answer) {
    return new Operation<>(
        "remove module",
        answer,
        state ->
            state.resolveModule(answer) == null
                ? new Effect<>(state, NOT_FOUND)
                : new Effect<>(new StreamModel(state.createdAtNanos, null, state.outputs), DONE));
  }

  static Operation<StreamModel> removeStream(Answer answer) {
    return new Operation<>(
        "remove stream",
        answer,
        state ->
            state.exists() && state.createdAtNanos <= answer.getResolvedByNanos()
                ? new Effect<>(ABSENT, DONE)
                : new Effect<>(state, NOT_FOUND));
  }

  static Operation<StreamModel> sendMessage(String key, int messageId, Answer answer) {
    return new Operation<>(
        "send " + messageId + " to " + key,
        answer,
        state ->
            state.module == null
                ? new Effect<>(state, state.exists() ? NO_MODULE : NOT_FOUND)
                : new Effect<>(
                    state.runCallbacks(
                        key, state.module, state.module.applyMessage(key, messageId)),
                    DONE));
  }

  /** A read that failed may still have converted the instance, so it counts as unknown. */
  static Operation<StreamModel> readInstance(String key, Answer answer) {
    return new Operation<>(
        "read " + key,
        answer.isDefinite()
            ? answer
            : new Answer(answer.interval(), Answer.Status.NO_ANSWER, answer.detail()),
        state -> {
          if (state.module == null || state.module.getTrace(key).isEmpty()) {
            return new Effect<>(state, NOT_FOUND);
          }
          ModuleModel converted = state.module.convertInstance(key);
          return new Effect<>(
              state.runCallbacks(key, state.module, converted), converted.getTrace(key));
        });
  }

  /** One key's part of a migration, which may have taken effect even if the migration failed. */
  static Operation<StreamModel> migrateInstance(String key, Answer answer) {
    return new Operation<>(
        "migrate " + key,
        answer.result() == DONE
            ? answer
            : new Answer(answer.interval(), Answer.Status.NO_ANSWER, answer.detail()),
        state ->
            state.module == null
                ? new Effect<>(state, NOT_FOUND)
                : new Effect<>(
                    state.runCallbacks(key, state.module, state.module.convertInstance(key)),
                    DONE));
  }

  static Operation<StreamModel> readOutputs(String key, Answer answer) {
    return new Operation<>(
        "read outputs of " + key,
        answer,
        state ->
            new Effect<>(
                state, state.exists() ? state.outputs.getOrDefault(key, List.of()) : NOT_FOUND));
  }

  private boolean exists() {
    return createdAtNanos != Interval.NEVER;
  }

  private @Nullable ModuleModel resolveModule(Answer answer) {
    return module != null && module.createdAtNanos() <= answer.getResolvedByNanos() ? module : null;
  }

  private Effect<StreamModel> replaceModule(ModuleModel next) {
    ModuleModel.Version version = next.getCurrentVersion();
    return new Effect<>(
        new StreamModel(createdAtNanos, next, outputs),
        new Deployment(version.number(), version.build(), !next.equals(module)));
  }

  /** Each callback emits the entry that it appends to its trace. */
  private StreamModel runCallbacks(String key, ModuleModel before, ModuleModel after) {
    List<Entry> trace = after.getTrace(key);
    Map<String, List<Entry>> next = new HashMap<>(outputs);
    next.merge(key, trace.subList(before.getTrace(key).size(), trace.size()), ModuleModel::concat);
    return new StreamModel(createdAtNanos, after, next);
  }
}
