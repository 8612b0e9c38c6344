package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;

/**
 * What the parts of one source connector share.
 *
 * @param topicChecksum a hash of the Kafka topic id. It is the checksum of every message, so each
 *     mark in Pawl says which incarnation of the topic its offset belongs to
 */
record SourceContext(
    PawlClient client,
    Producer producer,
    DeadLetterWriter deadLetters,
    RecordRouter router,
    int topicChecksum) {}
