# leads5/06: one tenant's random value revealed those of others

- **Found by:** A model-run test of suspected bugs, on real processes.
- **How it showed:** Inverting the first `random_u64` of two tenants gave consecutive states of one generator.
- **Cause:** Each loop drew every callback's seed, and its nonces, from one `SplittableRandom`.
- **Fix:** Loops draw from a buffered `SecureRandom`. Seeds are recorded, so replay is unchanged.
- **Cost and limits:** 8 secure random bytes per callback; the cost was not measured. One value still reveals the rest of its own callback's, as documented, and recorded history depends on that sequence.
- **Test:** `GuestRandomnessTest`.
- **Test of the limit (J29):** `GuestRandomnessTest.firstValueOfACallbackDoesNotRevealItsSecond`, expected to fail.
