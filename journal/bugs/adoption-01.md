# adoption/01: resubmitting fires a timer that was replaced

- **Found by:** An independent, model-run test of a tenant's day.
- **How it showed:** `resubmit --all` ran `onTimer` an hour before the timer's new deadline, which raised a false alert and cleared the state. It also ran after `instance reset` and `instance delete`.
- **Cause:** A timer's dead letter was refused only after `--reset-state`.
- **Fix:** It is refused if its id is set now. `SupersededTimers` also undoes the instance's timers back to the trap, and refuses it if the id was set in between, or the instance was reset or deleted.
- **Rejected:** The generation cannot tell, since every deploy changes it. A stamp of the instance would refuse a periodic timer after any message. A marker among the instance's timers would be exact without history, but would count toward quotas, keep the instance alive, and show in every reader of timers.
- **Cost and limits:** One backward scan to the trap for each 512 dead letters, and a scan of the newer entries for each. In the engine's test fixture, behind 20,000 later entries, 100 took 19 ms and 4,000 took 941 ms. Messages' dead letters pay nothing. If the history no longer reaches the trap, the changes before its start are unknown, and refuse nothing. Cancelling an id that is not set leaves no record.
- **Test:** `TimerResubmissionTest`.
