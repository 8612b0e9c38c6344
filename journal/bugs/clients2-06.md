# The example worker committed alerts that a redirect had discarded

Found by an independent, model-run test of the clients and connectors. The webhook got 20 of 40 alerts.

**Cause.** urllib follows a 302 with a GET, whose 200 counted as acceptance.

**Fix.** The examples follow no redirect.

**Cost and limits.** None.

**Test.** `ExamplesTest.test_worker_fails_on_redirect` in `examples/mqtt/test_examples.py`.
