# capacity/05: one cut link stops forwarding

- **Found by:** An independent, model-run test of capacity.
- **How it showed:** A fifth of the acknowledged messages stayed in their outboxes until the link returned.
- **Cause:** Frames went only directly to the destination's leader, and both leaders kept their quorums.
- **Fix:** After a timeout, a loop sends its frames for that node through another replica of the partition, and answers return the same way (`ForwardRoutes`). Every 10 s one frame also goes directly, since switching back untried would stall for a timeout. The destination drops the duplicate.
- **Cost:** One map lookup per frame. A relayed frame has a second hop and two copies, and needs cluster version 6.
- **Test:** `ForwardRelayTest`.
