# One refused tenant stopped the MQTT bridge for all

Found by an independent, model-run test of the clients and connectors. A tenant without a module caused 128 exits in 40 s, and one at its quota blocked every
batch.

**Cause.** The bridge exited on `NO_MODULE`, and repeated a whole batch on 429. Leaving those reports unacknowledged would fill the broker's window, which all
tenants share.

**Fix.** Refused reports go to an SQLite spool, and so does a batch that has no answer after 0.5 s. Up to 32 threads send the spooled streams, each by itself.

**Cost.** The bridge has a file to keep. A slow tenant delays the others by 0.5 s each time that it enters the spool.

**Tests.** `test_bridge_spools_refused_stream_and_sends_it_in_order` and `test_bridge_sends_other_streams_while_one_gets_no_answer` in `examples/mqtt/test_examples.py`.

**What remains.** The bridge waits while one stream has 256 MiB there (`test_bridge_does_not_wait_for_full_spool_of_one_stream`, expected to fail). One MQTT session cannot refuse a report, so with a bounded spool
the bridge can only drop it or stop reading.
