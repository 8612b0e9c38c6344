# leads/05: a replay converts its instance

- **Found by:** An independent, model-run test of leads from reading the code.
- **How it showed:** A `read` token's replay ran a faulty `on_upgrade`, which emitted and forwarded.
- **Cause:** A replay prepared its instance like a read.
- **Fix:** It takes the instance as it is stored.
- **Cost and limits:** Its states have the stored layout, which may be older than a read's.
- **Test:** `ReplayTest.convertsNoInstance`.
