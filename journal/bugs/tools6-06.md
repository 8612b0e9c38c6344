# tools6/06: the idle MQTT bridge scans its spool

- **Found by:** An independent, model-run test of the fixes to the command line and the examples.
- **How it showed:** It used 0.4 cores with 42 MiB spooled.
- **Cause:** `SELECT DISTINCT` read every row, 50 times a second.
- **Fix:** One index seek for each stream.
- **Test:** `ExamplesTest.test_spool_lists_streams_without_reading_their_rows`.
