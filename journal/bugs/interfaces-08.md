# interfaces/08: an import merged a key that is not UTF-8 into another

- **Found by:** An independent, model-run test of the command line and the HTTP API.
- **How it showed:** The bytes `bus-` C0 B1 overwrote the state of `bus-1`.
- **Cause:** Jackson's parser of bytes accepts overlong forms.
- **Fix:** Imports, `module run --state` and `POST /v1/stream-ids` decode their input as `send` does, and an invalid key is an error that names its line.
- **Cost:** The input is decoded before it is parsed.
- **Test:** `InstanceStateReaderTest.refusesAKeyThatIsNotUtf8`, `MessageParserTest`.
