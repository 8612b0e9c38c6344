# operator10/06: The manual misdescribed the error of build b222fc28 at cluster version 3

- **Found by:** An independent, model-run test of the operator's tools.
- **How it showed:** After a token was revoked at cluster version 3, a node on b222fc28 exited with "storage in ... failed: MalformedDataException: unknown kind of Row". The manual promised an error that names both versions. The data was intact.
- **Cause:** That build decodes the catalog's rows before it checks the cluster version, and does not know `RevocationsRow`.
- **Fix:** Only the manual changed: it now quotes this error. The released build cannot change. It would reach its check only if revocations were stored in a kind of row that it knows, which is a change of the catalog's format, and was not attempted.
- **Cost:** The error still suggests a damaged disk.
- **Test:** None, because the behavior is that of the released build.
