# X2: gzip data is refused with a misleading message

- **Found by:** A model-run review of input handling.
- **How it showed:** A compressed body, or a file without `.gz` in its name, got an error about text or JSON.
- **Cause:** Nothing looked at its signature.
- **Fix:** The decoder that both interfaces share names gzip.
- **Test:** `InputOptionsTest.namesGzipAsTheCause`.
