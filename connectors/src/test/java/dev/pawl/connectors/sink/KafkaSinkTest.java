package dev.pawl.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class KafkaSinkTest {
  @Test
  void commitBeginsOnlyAfterItsRecordsAreAcknowledged() {
    var serializer = new ByteArraySerializer();
    try (var producer =
        new MockProducer<byte[], byte[]>(/* autoComplete= */ false, null, serializer, serializer) {
          @Override
          public void commitTransaction() {
            assertThat(flushed()).as("every record is acknowledged").isTrue();
            super.commitTransaction();
          }
        }) {
      producer.initTransactions();
      producer.beginTransaction();

      KafkaSink.commitRecords(producer, List.of(new ProducerRecord<>("cursor", new byte[1])));

      assertThat(producer.transactionCommitted()).isTrue();
      assertThat(producer.history()).hasSize(1);
    }
  }
}
