# core10/06: two pauses during a replacement of nodes lose inputs with no disk lost

It has the cause, the fix, the tests and the remaining limit of [core10/03](core10-03.md), which describes both.
