# The console of release 0.3.0

An independent, model-run test in Chromium found these. The tests are in `ConsoleTest`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| console/01 | A backtest's `removed` and `added` rows were equal | The table lacked the destination, and cut outputs at 300 characters | It has the callback, the destination, a trap's input and the recorded traps. A long text opens | `backtestShowsDestinationsAndWholeOutputsAndSurvivesAPause` |
| console/02 | A search had 428 of 637 matches, and its filter denied the others | It read one page | It shares the dead letters' search over all pages. Past 16 MiB, the filter asks the cluster again | `searchCoversEveryPage` |
| console/03 | A second click on Run was refused | The first backtest still ran | The button waits for it. **Open:** a backtest outlives its tab, and blocks the tenant's other cards, as in features/10 | None |
| console/04 | "The node did not answer" for an edited file | A browser refuses to read a file that has changed since it was chosen, which `fetch` reports like a network error | The file is read first, and the error says what to do | As for 01 |
| console/05 | A pause of the node cleared results and filters | Its return reloaded the page | That is deleted, since each failed load repeats itself | As for 01 |
| console/06 | A stream's token got an error each second | The overview and the quota use need a whole tenant | `/v1/caller` names the stream. Such a token gets its stream's page, with its count of instances. Nodes count no traffic by stream | `streamTokenSeesItsStreamWithoutAnError` |
| console/07 | "Failed to fetch" stayed for good | Only an error before the headers counted as temporary | So does one in the body | `lagLoadsAgainAfterATruncatedResponse` |
| console/08 | "Nothing matches" for `removed`, or a value of a payload | The filters searched only some columns | They search payloads and all columns of findings. Decoding 16 MB with `Uint8Array.from` took 2.3 and 2.8 s in Node.js, and takes 0.19 and 0.27 s with `map` | `filterSearchesThePayloadsOfDeadLetters` |
| console/09 | After a mistyped tenant, the list showed another tenant's stream | The old list stayed, beside an empty tenant, which means the first | The list is cleared when its tenant is left | `mistypedTenantLeavesNoStreamToChoose` |

Smaller ones: "Since" takes the page's own times, and a long tenant name fits a phone (`longTenantNameFitsAPhone`). With no test of their own, dead letters are in time order with their version and timer id, rollouts refresh, and stale nodes show as unknown.
