# A query missed the state `{}`

- **Found by** an independent, model-run test of queries. `!has(state.driver)` counted 0 of 3 instances, and called them unreadable.
- **Cause.** A script's `{}` is stored as no bytes, as is a reset state, and `JsonStates` took that for invalid JSON.
- **Fix.** An empty state is `{}`, for every module: a query cannot tell a script from a binary that writes JSON, and for both it means that nothing is stored yet.
  Jackson also read an overlong UTF-8 sequence as its character, so such a state could match. It is now unreadable.
- **Cost.** One more pass over each state; see [interfaces/02](interfaces-02.md).
- **Tests.** `QueryWorkersTest.emptyStateIsAnEmptyObject` and `overlongUtf8IsNotJson`.
