package dev.pawl.connectors.source;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.CatalogRequest.RouteTarget;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * What the parts of one source thread share.
 *
 * @param requestPermits bounds the lookups and opens in flight
 * @param targetsByRoute the streams that were found, until a send to one fails
 */
record SourceContext(
    PawlClient client,
    Producer producer,
    DeadLetterWriter deadLetters,
    RecordRouter router,
    StreamHistories streamHistories,
    Semaphore requestPermits,
    Map<Route, RouteTarget> targetsByRoute) {}
