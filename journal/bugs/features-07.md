# features/07: a backtest differs after a destination is created again

- **Found by:** An independent, model-run test of the engine's features.
- **How it showed:** The deployed file had 10 added and 10 removed messages.
- **Cause:** Forwarded messages were compared by the destination's id. While the stream was absent, the file trapped instead.
- **Fix:** A recorded message to a removed stream is compared by key and payload, and lets the callback send to a name that no stream has (`CopyRouter`).
- **Cost:** The history has no names of streams, so a file that sends the same message to another stream than the removed one shows no difference.
- **Test:** `BacktestTest.findsNoDifferenceAfterADestinationIsRemovedOrCreatedAgain`.
