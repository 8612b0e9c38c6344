# guests/06: one `fd_write` blocks an event loop

- **Found by:** An independent, model-run test of the sandbox and the guests.
- **How it showed:** A module wrote 45 MB of short lines to standard error in one call. The loop stalled past the election timeout, its partitions lost their leaders, and another tenant waited for 20 s. Two `random_get` calls of 16 MiB made it wait 0.2 s.
- **Cause:** A slice ended only between instructions, and these calls handled all their bytes in one.
- **Fix:** Both are a `Transfer` that does one slice's worth of work, and continues in the next, on both tiers. Each is still charged in advance, so fuel, traps and lines are those of 0.3.0. The test for `panic: ` compares bytes, and no longer decodes each line.
- **Options:** A short write is simpler, and WASI allows it. But it changes results and fuel, so it needs a new execution level, and every deployed module could still have blocked the loop. Charging as the bytes are handled would move the point at which a call runs out of fuel.
- **Cost:** One test of a field for each slice, and one small object for each call. The tenant's fuel is charged up to one vector entry before the work. `memory.fill` and `memory.copy` of 16 MiB still take one step.
- **Test:** `LongWasiCallTest`. Its expected fuel and hashes were recorded before the change.
