# The console test that failed on a busy machine

`ConsoleTest.filterSearchesWhatIsNotLoaded` failed once in a fresh clone, and its output was not kept. Seven runs on one CPU beside a busy loop passed, and so did one that waited for the leader balancer, and one whose nodes ran a twentieth of the time.
Pauses of over a second then gave two failures:

| Trigger | Cause | Fix |
|---|---|---|
| Each node pauses for 2 s in turn | The test expected a guest's log line. Only the leader has those, so an election loses them, as the manual says | The check of the log filter is a test of its own, which sends again after an election |
| Two nodes pause for 7 s while the filter is typed | The console sent a search per keystroke, and aborted the previous one only in the browser. The node went on with all twelve, at 8 MiB of the tenant's response memory each, and the last search failed | The console waits for its previous search, and skips those that a later keystroke has replaced |

The second is a bug of the product. With the fix the same pause passes, and the test now counts the requests that twelve keystrokes cause. Which of the two the original failure was is unknown.
