# D24: values that 0.1.0 computed wrongly stay wrong

- **Found by:** An independent, model-run reading of the documents.
- **State:** Open. A stored state does not show whether it is wrong, so there is no fix. A rebuild repairs one whose history is retained.
- **Test:** `WrongStateTest.stateThatRelease010ComputedEqualsItsReplay`, an expected failure, opens a directory that 0.1.0 wrote.
