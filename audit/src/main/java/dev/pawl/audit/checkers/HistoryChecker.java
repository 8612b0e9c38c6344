package dev.pawl.audit.checkers;

import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.InstanceHistory.Delivery;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks a complete history, and adds what it finds to the history's violations. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static void check(History history) {
    List<SentMessage> messages = history.getMessages();
    ReplacementChecker replacements = new ReplacementChecker(history, messages);
    for (GuestModule module : GuestModule.values()) {
      new MessageChecker(history, messages, module).check();
      history.getInstances(module).parallelStream()
          .forEach(
              instance -> {
                new InstanceChecker(instance, messages, replacements, history.violations).check();
                checkDeliveries(history, instance);
              });
    }
  }

  private static void checkDeliveries(History history, InstanceHistory instance) {
    Set<Delivery> distinct = new HashSet<>();
    for (Channel channel : history.channels) {
      distinct.add(instance.deliveries.getOrDefault(channel, Delivery.NONE));
    }
    if (distinct.size() > 1) {
      history.violations.add(
          Promise.ORDERED_OUTPUTS, "readers of " + instance + " differ: " + instance.deliveries);
    }
  }
}
