# console: twelve faults of the web console

An independent, model-run test of the console in Chromium found them. The tests are in `ConsoleTest`.

| Id | How it showed | Cause and fix | Test |
|---|---|---|---|
| 01 | 63 of 1,000 refused messages were counted, also in `/metrics` | Messages behind a refused one counted as retries. They now count as the tenant's last other rejection does | `countsEveryRefusedMessageOfABatch` |
| 02 | A lagging subscription to all tenants was missing | The page did not read those. A cluster-wide token now sees them | `showsSubscriptionsToAllTenantsAndTheVersionsOfLeftBehindInstances` |
| 03 | "Nothing matches" for a log line that exists | The browser filtered only the newest 1,000. The node now filters, by `contains` | `filterSearchesWhatIsNotLoaded`, for the node's part |
| 04 | The same for a dead letter | The browser filtered only what it had loaded. It now reads all pages, and keeps the matches | The same |
| 05 | The serving node was reported as silent | Waiting requests took the browser's six connections. At most five are open, and superseded ones are aborted | `unansweredRequestsLeaveAConnectionForTheHealthCheck` |
| 06 | Versions with left-behind instances were missing | Only the two versions of a rollout had rows | As for 02 |
| 07 | A tenant got no links to other nodes | They came from `/v1/cluster`, and now come from `/v1/caller` | `namesOtherHostsToATenant`, for the node's part |
| 08 | Each key press froze the page for 3.5 s | Every hex dump was built again. A large one is built when it is opened | As for 04 |
| 09 | Data stayed after a sign-out while the node was paused | The page is now cleared before it navigates | `recoversWithoutLiveUpdatesAndSignsOutWhileItsNodeIsPaused` |
| 10 | Without live updates, "No answer" stayed | The page reads its data once when its node returns | The same |
| 11 | The arrow keys lost the stream list's focus | Each load disabled the list. Only a change of tenant does | `arrowKeysMoveThroughTheStreams` |
| 12 | Enter looked up a key without its line break, and text with U+FFFD showed as hexadecimal | The clicked key now stays until it is edited, and the decoder reports invalid bytes itself | `looksUpAKeyWithALineBreakAgain` |
