# One report ended the MQTT bridge at every start

Found by an independent, model-run test of the connectors and the MQTT examples. A payload of 200,000 brackets raised `RecursionError`, and the broker delivered
it again.

**Cause.** The bridge parsed before its size check, and did not catch that error.

**Fix.** It checks the size first, and catches the error.

**Cost and limits.** None.

**Test.** `ExamplesTest.test_bridge_skips_deeply_nested_report` in `examples/mqtt/test_examples.py`.
