# interfaces/16: waiting messages applied after their token's revocation

**Found by** an independent, model-run test of the HTTP API. A review of the code added the calls that wait.

**How it showed.** At a rate quota, 374 of 500 messages applied after the revocation had succeeded, and got 200. A put or delete could wait for up to 30 s in the same way.

**Cause.** `PartitionLoop` checked the token when a frame arrived, and nothing checked it when the work ran.

**Fix.** The check is now where the effect is.

- A queued message checks its session when it gets its turn, and a suspended one before it is logged. A gateway's frame may have hundreds of tokens, so `SendBatch` keeps the answer until the catalog's revision changes. A revocation raises the revision, and the control loop marks the sessions before it publishes that revision.
- `Call` checks before every step, which covers the queue, reads of the store, and the end of a resubmitted callback. If an earlier step has logged something, the failure is `OUTCOME_UNKNOWN`.

A gateway's frame that has one revoked token fails as a whole with `UNAVAILABLE`, as it does on arrival, and the gateway sends the other tokens' messages again.

**Cost.** One comparison for each message that waits, and none for one that does not.

**Test.** `RevokedTokenTest`.

**What remains.** On a saturated machine, the reproduction still failed in 3 of 7 runs. In the one that was read, 32 more outputs appeared after the revocation's answer, instead of about 400. The cause is not traced, and no test shows it.
They may have run before the revocation and committed after it, or have passed a cached check.
