package dev.pawl.audit.checkers;

import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.audit.history.Step;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares what senders were told with the messages that one module applied. */
final class MessageChecker {
  private final History history;
  private final List<SentMessage> messages;
  private final GuestModule module;
  private final BitSet appliedIds = new BitSet();

  MessageChecker(History history, List<SentMessage> messages, GuestModule module) {
    this.history = history;
    this.messages = messages;
    this.module = module;
  }

  /** Returns null if {@code step} is not the callback of a message that was sent. */
  static @Nullable SentMessage findMessage(List<SentMessage> messages, Step step) {
    return step.kind() == Step.Kind.MESSAGE ? findMessage(messages, step.argument()) : null;
  }

  private static @Nullable SentMessage findMessage(List<SentMessage> messages, long id) {
    return id >= 0 && id < messages.size() ? messages.get((int) id) : null;
  }

  void check() {
    history.getInstances(module).forEach(this::checkInstance);
    if (module == GuestModule.CHANGING) {
      history.deadLetterMessageIds.forEach(this::checkDeadLetter);
    }
    for (SentMessage message : messages) {
      boolean isApplied = appliedIds.get(message.id);
      if (message.getOutcome() == Outcome.CONFIRMED && !isApplied) {
        report(Promise.EXACTLY_ONCE, "lost " + message);
      } else if (message.getOutcome() == Outcome.REJECTED && isApplied) {
        report(Promise.REJECTION_HAS_NO_EFFECT, "applied " + message);
      }
    }
  }

  private void checkInstance(InstanceHistory instance) {
    Map<Integer, Integer> lastIdsBySourceId = new HashMap<>();
    for (Step step : instance.steps) {
      if (step.kind() != Step.Kind.MESSAGE) {
        continue;
      }
      SentMessage message = findMessage(messages, step);
      if (message == null || message.keyIndex != instance.keyIndex) {
        report(Promise.EXACTLY_ONCE, "applied " + step + ", which was not sent to " + instance);
        continue;
      }
      markApplied(message);
      if (GuestModel.isTrapping(step.build(), message.id)) {
        report(Promise.TRAP_IS_ATOMIC, "emitted the output of trapping " + message);
      }
      if (message.getOutcome() == Outcome.CONFIRMED) {
        Integer previousId = lastIdsBySourceId.put(message.sourceId, message.id);
        if (previousId != null && previousId > message.id) {
          report(Promise.SOURCE_ORDER, "applied " + message + " after message " + previousId);
        }
      }
    }
  }

  private void checkDeadLetter(long messageId) {
    SentMessage message = findMessage(messages, messageId);
    if (message == null || !GuestModel.isTrapping(1, messageId)) {
      report(Promise.TRAP_IS_ATOMIC, "has an unexpected dead letter for message " + messageId);
    } else {
      markApplied(message);
    }
  }

  private void markApplied(SentMessage message) {
    if (appliedIds.get(message.id)) {
      report(Promise.EXACTLY_ONCE, "applied " + message + " twice");
    }
    appliedIds.set(message.id);
  }

  private void report(Promise promise, String description) {
    history.violations.add(promise, module + " " + description);
  }
}
