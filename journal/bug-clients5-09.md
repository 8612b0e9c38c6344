# clients5/09: one replay makes its tenant's instance list fail

- **Found by:** An independent, model-run test of the clients.
- **How it showed:** With `memory-mib=1024`, `GET .../instances` got status 429 during an HTTP replay of over 5 s.
- **Cause:** The two reserve 24 MiB, and a tenant may hold half of 40 MiB.
- **State:** Open; no fix was tried.
- **Test:** None.
