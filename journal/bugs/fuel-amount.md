# fuel-amount: the verifier does not bound the work per unit of fuel

- **Found by** a [model's review of the native tier](../native-tier-review.md), as findings 5, 6 and 8. Each needs a faulty compiler, and none leaves the sandbox.
- **The tag in `xmm15`: fixed.** Verified code could overwrite the module's id that a crash report shows. The verifier now refuses any write to that register, which the compiler never used. `violations.txt` has the cases.
- **Ending through `EXIT`: left.** It gives the callback a wrong result, which any faulty code can, since the verifier proves no result. The runner still tests the fuel at that exit.
- **A descent without a fuel test: open.** The suggested fix was a test at each call that may recurse. It would not lower the bound: a descent runs at most 7,500 function lengths, but a loop that charges 1 for its function's length passes every rule, and runs 62,500 of them in one slice.
  Only a rule that ties each charge to its path's instruction count would close both. The compiler has no such ratio, since it emits moves, spills and cleared locals that no word pays for. That needs a new contract and new fuel tests in the compiler, and was not built.
- **Test.** `CodeVerifierTest.rejectsALongLoopThatChargesOneWord` is an expected failure.
