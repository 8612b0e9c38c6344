# connectors2/03: the MQTT bridge discarded retained reports after a restart

- **Found by:** An independent, model-run test of the connectors.
- **How it showed:** 2,297 of 20,000 retained reports applied after a kill, and none after a first start with a wrong token.
- **Cause:** The bridge took `session_present` for proof that it had handled the retained reports, but a session exists from the first CONNECT.
- **Fix:** The spool records that they are handled, when a marker that follows them returns. The record is cleared before CONNECT, and set again if the session is the old one. Always sending them was rejected: after a stream is recreated, each restart would add them all to the rejected reports.
- **Cost:** Two writes of the spool at a start. A kill during the connection, and the first start with a spool of 0.3.0, repeat the retained reports.
- **Test:** `BrokerTest.test_retained_reports_outlast_a_process_that_handled_none` and the test after it.
