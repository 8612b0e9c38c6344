# CI left out four checks, and lost the output of a failure

- **Found by** a model-run reading of the tests and the history.
- **How it showed.** `.ci/run` claimed to skip nothing. It did not run the erasure, Kafka fault and full-volume tests, which `docs/guarantees.md` cites, or the commands over a slow link.
  That last test had stopped passing unnoticed: it gave `send` the file of `instance import`, whose extra field `send` has since come to refuse. One failed run left no readable cause, and no test had a default timeout.
- **Fix.** CI runs all four, and the rolling upgrade from both 0.2.0 and 0.3.0. The slow link's commands have a file each. A test fails after 20 minutes, and a step after 70.
  The output ends with the names of skipped tests, each step's result, and the failures. `Browser.pressMouse` retried without end, and now has the browser's timeout.
- **Cost.** The steps run in three sequences instead of six at once, so that the peak load is no higher. `server` and `cli`, whose tests were the longest sequences at 15 minutes each on a busy machine, get two JVMs each on 32 cores.
- **Left.** `SpecSuiteTest` is skipped, by name, where the specification's suite is not beside the repository.
