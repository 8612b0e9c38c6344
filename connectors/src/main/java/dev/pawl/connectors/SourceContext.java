package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import java.util.concurrent.Semaphore;

/**
 * What the parts of one source thread share.
 *
 * @param openPermits bounds the named sources that are being opened, each of which has a request in
 *     flight to every Pawl partition
 */
record SourceContext(
    PawlClient client,
    Producer producer,
    DeadLetterWriter deadLetters,
    RecordRouter router,
    Semaphore openPermits) {}
