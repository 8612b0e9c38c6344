# adoption/09: the debugging guide's corrected rule raised false silence alerts

- **Found by** an independent, model-run test that followed the guides.
- **Showed as** `silent` for a vehicle that reported an unknown speed every minute.
- **Cause.** The correction's `return` came before `setTimer`.
- **Fix.** The guide sets the timer first, and says why.
- **Cost.** None.
- **Test.** `DebuggingGuideTest`, which runs the guides' own commands to create the rule.
