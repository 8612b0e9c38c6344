# core10/01: a move under traffic leaves inputs on one disk

- **Found by:** An independent, model-run test of the core.
- **How it showed:** A node was added and another removed while messages arrived, with no fault. After one disk was replaced, up to 9 of 40 rebuilds failed with `HISTORY_EXPIRED`.
- **Cause:** The leader omitted the inputs of committed entries for every normal follower, also for a learner. The entries that committed during its snapshot were on the leader and the leaving voter only, and the copy of history covers only what precedes the snapshot.
- **Fix:** No follower gets an entry without its inputs while the membership has a learner or is joint, or if the entry precedes the last change of membership. A new leader thus has those inputs too.
- **Cost:** During a move, and while one is blocked, the deferred follower of that partition receives and stores inputs as well. So does a follower that lags behind a change of membership.
- **Limit:** By reading, a former voter that a cancelled drain takes back runs no copy if the leader's log still reaches it. It then gets only the inputs that its leader has. This was not reproduced.
- **Test:** `MovedInputsTest.laggingLearnerGetsTheInputsThatItsPredecessorStored`. On real processes, all 20,520 inputs of the same case were on two disks.
