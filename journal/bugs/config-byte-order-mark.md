# A script refuses JSON with a byte order mark

- **Found by:** An independent, model-run test of plain use.
- **Cause:** The mark reached the JSON parser.
- **Fix:** The [second script engine](../second-script-engine.md) skips it.
- **Test:** `ScriptTest.jsonMayStartWithAByteOrderMark`.
