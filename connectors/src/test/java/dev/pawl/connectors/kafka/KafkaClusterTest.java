package dev.pawl.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class KafkaClusterTest {
  private static final String TOPIC = "known-topic";

  @Test
  void topicThatWasSeenIsFoundAlthoughARestartedBrokerDeniesIt() {
    Iterator<Boolean> answers = List.of(false, true, false, false, true).iterator();
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, _, _) -> createResult(answers.next()));

    assertThat(KafkaCluster.findTopic(admin, TOPIC)).isEmpty();
    assertThat(KafkaCluster.findTopic(admin, TOPIC)).isPresent();
    assertThat(KafkaCluster.findTopic(admin, TOPIC)).isPresent();
  }

  private static DescribeTopicsResult createResult(boolean exists) {
    KafkaFutureImpl<TopicDescription> description = new KafkaFutureImpl<>();
    if (exists) {
      description.complete(new TopicDescription(TOPIC, false, List.of()));
    } else {
      description.completeExceptionally(new UnknownTopicOrPartitionException());
    }
    Map<String, KafkaFuture<TopicDescription>> byName = Map.of(TOPIC, description);
    return new DescribeTopicsResult(null, byName) {};
  }
}
