# X6: the soak test fails its check of isolation

- **Found by:** `pawl verify soak`, in which a tenant's p99 rose from 7 ms to 1.85 s.
- **State:** Not reached. Whether a tenant is starved is unknown.
- **Test:** `SoakTest.hostileTenantsAtMostDoubleTheLatencyOfAnHonestOne`, an expected failure. It depends on timing, so it only reports. On a loaded machine, the p99 rose from 7 ms to 146 ms.
