# engine/08: a long replay fails and blocks reads

- **Found by:** An independent, model-run test of engine features.
- **How it showed:** A replay of 70 s of callbacks timed out after 30 s, and a read of another key failed meanwhile.
- **Cause:** It was one request, in the queue of all requests.
- **Fix:** Replays have their own queue. The client repeats a request with a random id, and each advances the replay for 250 ms. An erasure drops the key's replays.
- **Cost and limits:** A new leader starts the replay again. A client of build b222fc28 sends no id, and keeps the limit of 30 s.
- **Test:** `ReplayTest.outlastsTheTimeoutOfARequest`, `ReplayTest.blocksNoRead`, `ReplayTest.showsNothingOfAKeyThatWasErasedMeanwhile`.
