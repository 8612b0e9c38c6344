# One refused tenant stopped the MQTT bridge for all

Found by an independent, model-run test of the clients and connectors. A tenant without a module caused 128 exits in 40 s, and one at its quota blocked every
batch.

**Cause.** The bridge exited on `NO_MODULE`, and repeated a whole batch on 429. Leaving those reports unacknowledged would fill the broker's window, which all
tenants share.

**Fix.** Refused reports go to an SQLite spool, from which a second thread sends each stream's in turn.

**Cost and limits.** The bridge has a file to keep. It waits while one stream has 256 MiB there. A tenant that Pawl delays, but does not refuse, still delays
the batch that it is in.

**Test.** `ExamplesTest.test_bridge_spools_refused_stream_and_sends_it_in_order` in `examples/mqtt/test_examples.py`.

**Test of what remains.** `ExamplesTest.test_bridge_does_not_wait_for_full_spool_of_one_stream`, expected to fail. The delay of a shared batch has no test.
