# `cluster init` revived a replaced operator token

- **Found by** an independent, model-run test of the operator's tools.
- **Cause.** A removed node's file was the template.
- **Fix.** The template must accept the token of `client.properties`, which is never replaced. Differing secrets or authorities are refused.
- **Cost and limits.** A directory whose files are all outdated is not detected.
- **Test.** `ClusterDirectoryTest.laterNodeDoesNotGetReplacedToken`.
