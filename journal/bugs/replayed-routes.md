# replayed-routes: a replay reports a false mismatch beside long callbacks

- **Found by:** An independent, model-run test of the fixes of rebuilds, under load. Release 0.3.0 has it too.
- **How it showed:** While three other tenants ran long callbacks, ten of ten replays of a correct instance had `matches: false`, and showed its forwarded messages with no stream.
- **Cause:** A callback that finds no free suspension slot starts again. Its seeds were rewound, but `RecordedRouter` had already used up the routes of the sends in its first slice.
- **Fix:** `DetachedRunner` rewinds the router too. The other routers compute each route, so they keep no position.
- **Cost:** None.
- **Test:** `SuspensionTest.replayedCallbackThatStartsAgainKeepsItsRoutes`.
