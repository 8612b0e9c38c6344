# The MQTT bridge keeps every report, and binds it to a stream's id

## The problem

The bridge accepted a grant of QoS 0 (reports/44), only logged the reports that it could not send, sent a removed tenant's spool to the next tenant of that name, and stopped for all tenants while one had 256 MiB in the spool (clients2/14).

## One session, or one for each tenant

| Option | Why not, or why |
|---|---|
| A session for each tenant, and no spool | The bridge cannot list tenants, and a report that precedes the subscription is gone. A wildcard session to find new tenants receives every report again, and must keep the first ones somewhere. 3,000 tenants need 3,000 connections |
| Move a full tenant's overflow back to the broker | The same sessions, and the spool too |
| One session, and a spool that only its volume limits | **Chosen** |

Vehicles go on publishing for a refused tenant, so a design that drops nothing stores those reports in something that tenants share. Sessions would use the broker's memory, since a limit on a session's queue drops reports.
The limit for each tenant protected nobody: reaching it stopped everyone, earlier than the disk would have. A full volume still stops the bridge, and loses nothing.

## Which tenant a report belongs to

| Option | Why not, or why |
|---|---|
| Send a `change_id`, and refuse streams that are newer | One value for all tenants, but it also refuses a tenant that is simply new |
| Check the id before sending | The stream can be replaced in between |
| `TENANT/STREAM@ID` in the message, from `POST /v1/stream-ids` | **Chosen.** The bridge looks the ids up for each batch, and saves them for when Pawl does not answer |

A report has no time of publication, so any report that has waited could be of either tenant. The first design used the saved ids only for the backlog after a start, and current ids from then on. I took a running bridge's lag
for too short to matter, but a tester paused it during a removal and a creation, and the new tenant applied the old one's reports.

| Option | Why not, or why |
|---|---|
| Detect the pause by a clock | The delay can be in the broker or the network |
| Reports always get the saved id. A lookup that finds another publishes a marker, and the id is saved when that returns | **Chosen.** The start is no longer a special case. Alone, it rejects every recreated tenant's first report, which reveals the change |
| Also look up all saved names every second | **Chosen too.** Only the new tenant's first second is in doubt. It costs one request a second per 900 names |

The reports in doubt are rejected, and `rejected.py resend` delivers them if the operator decides so. If the marker never returns, the only effect is that recreated tenants' reports stay rejected.
A name that the bridge had never seen at first got the current id, since otherwise every new tenant's first reports would be rejected. That was a wrong answer: if a tenant's reports waited for a stopped bridge while the tenant was
removed and created again, its successor applied them. So did a retained report that a new session received. The catalog already knows which names were used before, for the Kafka source, and the lookup now returns that as `first_ids`.
Such reports reach only the first stream of a name, so a tenant that is simply new loses nothing. Removals before cluster version 4 are not recorded.
The model had hidden this by looking up every name before its first report. It now does so in half of its seeds, and fails at seed 22 if an unseen name gets the current id.

Rejecting a recreated tenant's own first reports is no loss: they are logged and kept, and MQTT 3.1.1 has no time of publication by which to tell them from the old tenant's.

Rows of 0.2.0's spool have no id, and get the current one when they are first read. The session and its client id are unchanged, so its backlog is delivered.

## Cost

One more request per batch, which the node answers from its copy of the catalog. The bridge gained 256 lines and lost 71, and the server gained 88.

## Tests

`test_each_report_reaches_its_own_stream_or_is_kept` runs the bridge's loop on 100 seeds of refusals, lost answers, recreated streams and exits between acknowledgements. It fails with each old behavior put back: no id (seed 0),
current ids for the backlog (seed 5), dropped reports, and no epoch. `BrokerTest` uses Mosquitto, and fails without the check of the grant or without the marker.

The model missed the pause because it changed Pawl only while the broker's queue was empty. It now does so at any time, and fails at seed 1 if a changed id is saved at once, as does the test that pauses a real bridge.

On real processes, 0.2.0's bridge left reports in its spool and its session for two tenants without a module. After the upgrade one got all 15. The other was recreated: it got only its 2 new reports, and the 15 after `resend`.
