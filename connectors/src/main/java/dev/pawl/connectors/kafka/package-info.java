/**
 * What both connectors need of Kafka: its clients, a partition's log, and topics that hold
 * progress.
 */
@NullMarked
package dev.pawl.connectors.kafka;

import org.jspecify.annotations.NullMarked;
