# D4, W2 and W3: restarts that no node can judge

- **Found by:** An independent, model-run reading of the documents.
- **How it shows:** Two intact nodes that restart beside a dead one wait (D4). Old disks of which no running node has a newer mark continue without what they lack (W2, W3).
- **Cause:** To the running nodes, an old disk looks like a current one.
- **State:** Open. No fix has been tried.
- **Test:** The expected failures of `RestartLimitsTest`.
