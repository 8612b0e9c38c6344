# clients/06: the command line merges keys that are not UTF-8

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** Two keys in ISO 8859-1 became one instance.
- **Cause:** The JVM replaces the bytes of an argument that do not decode.
- **Fix:** The launcher refuses such an argument. Refusing U+FFFD in Java would also lock out keys that really have it, such as the merged ones.
- **Test:** `LauncherTest.refusesAnArgumentThatTheLocaleCannotDecode`.
