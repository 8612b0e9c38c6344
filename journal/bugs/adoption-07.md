# `module run --time-field` ran a grouped export at wrong times

- **Found by** an independent, model-run test of a tenant's workflow. On a real export of 8 buses, 1,297 of 1,533 rows ran at a wrong time, and 9 silence alerts appeared instead of 16.
- **Cause.** All keys shared one clock, which never went back.
- **Fix.** The rows are sorted by their times first. A clock for each key needs no memory, since instances do not interact here, but runs a newest-first export at one instant, and prints timers out of order.
- **Cost.** The rows must fit in half of the heap, and nothing is printed until the input ends. In single runs on a saturated machine, which show only that the cost stays linear, 10,000 rows took 7.8 s of CPU against 6.3 s, and a million 29.8 s against 25.8 s.
- **Test.** `ModuleRunTest.exportThatIsGroupedByKeyRunsInTheOrderOfItsTimes`.
