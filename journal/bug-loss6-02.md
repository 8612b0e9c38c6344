# An accepted loss applies a removal that never committed

- **Found by** an independent, model-run test of accepted losses and restarts.
- **Symptom.** An isolated catalog leader received a stream's removal. After the other two disks were lost, the stream was gone with 30 acknowledged states.
- **Cause.** Since `bug-core2-06.md`, the catalog keeps a deposed leader's uncommitted entries.
- **Open.**
