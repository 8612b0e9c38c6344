# X6: the soak test fails its check of isolation

- **Found by:** `pawl verify soak`, in which a tenant's p99 rose from 7 ms to 1.85 s.
- **State:** Open, as a miss of latency. In a run of 40 s with seed 2, on a machine that other work overloaded, every message of the honest tenant applied once, so it was not starved. Its p99 was 7.8 s, and the cause is not traced. The check depends on timing, so it is not in CI.
- **Starvation:** Two further runs of 45 s with 100 hostile tenants, before and after the fix of [D18](D18.md), applied every message of the honest tenant once, with a p99 of 1.4 s and 1.9 s on an overloaded machine. D18 did starve a tenant, but is not the cause of this latency.
- **Verdict:** Slower, not starved. A further run of 30 s with seed 2 and 100 hostile tenants, at a load average of 37 on a shared machine, applied every message of the honest tenant once, and none failed. Its p50 rose from 1.9 to 76 ms, and its p99 from 12 to 501 ms. What remains is tuning, which was not tried.
- **Test:** `SoakTest.hostileTenantsAtMostDoubleTheLatencyOfAnHonestOne`, an expected failure. It depends on timing, so it only reports. On a loaded machine, the p99 rose from 7 ms to 146 ms.
- **Traced:** The honest message waits for loops that are never idle, and far longer on a nearly full volume; see [its stages](../isolation-latency.md#the-honest-tenants-own-stages).
- **On a quiet machine:** The p99 rises from about 12 ms to between 459 and 635 ms with the default settings. No single abuse, nor the disk or the heap's size, is the cause; see [the measurements](../isolation-latency.md).
