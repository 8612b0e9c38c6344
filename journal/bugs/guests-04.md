# guests/04: the native tier's reservations end a node under `ulimit -v`

- **Found by:** An independent, model-run test of the sandbox and the guests.
- **How it showed:** With a limit of 0.5 or 16.75 GiB above its need, a node exited for lack of memory, even with `native-tier=false`.
- **Cause:** The tier reserved 2 GiB, 16 GiB, and 8 GiB for each executor whenever `mmap` allowed, and left the JVM nothing for later threads and arenas. `ClassPreloader` makes the first two reservations on every node.
- **Fix:** `VirtualMemory.reserve`, which all three use, refuses unless 8 GiB of the limit remain. The preloader needs no exception, since an unused reservation is then harmless.
- **Cost:** The tier needs a limit that is 8 GiB higher. One `getrlimit` for each reservation.
- **Test:** `AddressSpaceLimitTest`.
