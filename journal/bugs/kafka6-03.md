# kafka6/03: the source cannot read the bindings of an unreleased build

- **Found by:** An independent, model-run test of the Kafka connectors.
- **How it showed:** It exited with `Index 1 out of bounds for length 1`. No release writes such bindings, and an upgrade from the last release works.
- **Cause:** `StreamBindings.Binding.parse` needs a field that was added later.
- **Fix:** No release wrote that format, so it is not read. The source exits with `SOURCE_MISMATCH`, which names the key and the remedy.
- **Cost:** All unreleased builds' bindings must be deleted once.
- **Test:** `UnseenStreamTest.bindingInAnotherFormatIsAClearError`.
