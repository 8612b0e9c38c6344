# A rebuilt disk was reported as old

- **Found by** an independent, model-run test of faults under recorded load.
- **Symptom.** A plain `proceed-without` was refused after a rebuilt node restarted at once.
- **Cause.** The disk had data but no mark yet.
- **Fix.** An empty disk gets a mark at its start, and exceeds its witnesses' as soon as they answer.
- **Cost and limits.** None known.
- **Test.** `OldDiskTest.rebuiltDiskThatRestartsAtOnceIsNotOld`.
