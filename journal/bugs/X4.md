# X4: a node cannot start in a non-ASCII directory in an ISO-8859-1 locale

- **Found by:** A model-run check of unusual environments.
- **How it showed:** The start ended with "open failed".
- **Cause:** `Preallocation` passed the path to the C library as UTF-8.
- **Fix:** It uses the JDK's encoding of paths, and a failed open names its cause.
- **Cost and limits:** None.
- **Test:** `PathEncodingTest.opensANonAsciiDirectoryInALatin1Locale`.
