# adoption/06: the sizing rule for history omitted changes of the state

- **Found by** an independent, model-run test that followed the guides.
- **Showed as** `HISTORY_EXPIRED` with ten times the computed budget, for a script that decays 96 averages at each report.
- **Cause.** The rule counted only inputs and a fixed overhead, as measured on modules that change a few bytes.
- **Fix.** It has terms for the changed bytes and the outputs, and says how to measure the rate. The growth of `pawl_wal_size_bytes` over 20,000 reports of 60 bytes, in batches of 500 on three nodes, confirms them. The metric moves in steps of 52 bytes per message here.

| Rule | Bytes per message and node | The old rule | The new rule |
|---|---|---|---|
| A counter, with or without a timer | 105 | 110 | 112 |
| A window of 30 reports that slides | 157 | 110 | 170 |
| An output of about 200 bytes | 315 | 110 | 312 |
| 96 decaying averages, about 1,950 bytes | 2,034 | 110 | 2,060 |

- **Cost.** The examples' disks are about a fifth larger.
- **Test.** None: only the manual changed.
