package dev.pawl.connectors.position;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The records of one Kafka partition from a reader's position up to {@code endPosition}, with none
 * omitted. {@code endPosition} also follows any aborted records and transaction markers.
 */
public record LogRead(List<ConsumerRecord<byte[], byte[]>> records, long endPosition) {}
