# C6: ids can repeat after an accepted loss

- **Found by:** An independent, model-run reading of the documents.
- **Cause:** A new epoch must exceed the last one, which no surviving disk may have stored. The guarantees promise no reuse at all.
- **State:** Open. No fix has been tried, and it has no test.
