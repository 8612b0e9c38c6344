# The example webhook lost alerts that are not UTF-8

Found by an independent, model-run test of the connectors and the MQTT examples. It printed 127 of 132 alerts.

**Cause.** It recorded the key before the decoding failed, so the retry passed as a repeat.

**Fix.** It records the key after the effect, and escapes invalid bytes.

**Cost and limits.** None.

**Test.** `ExamplesTest.test_webhook_prints_binary_alert_once` in `examples/mqtt/test_examples.py`.
