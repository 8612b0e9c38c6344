// Emits the alerts that a detector derives from a vehicle's reports in the order of device time, as
// ../detector.h and ../window.h do.
//
// A detector defines INITIAL_SUMMARY and applyEntry(summary, entry), which returns the entry's alerts.
// That function may replace the summary's fields, but must not change an array or object inside it.

const WINDOW_SIZE = 256;
const MAX_FUTURE_SECONDS = 600;

const createAlert = (name, entry, fields) => ({ alert: name, device_time: entry[TIME], ...fields });

const getSecondsAhead = (time) => time - Math.floor(Date.now() / 1000);

function compareEntries(left, right) {
  const index = left.findIndex((value, index) => value !== right[index]);
  return index < 0 ? 0 : left[index] - right[index];
}

function subtractAlerts(alerts, others) {
  return alerts.filter((alert) => !others.some((other) => JSON.stringify(other) === JSON.stringify(alert)));
}

// Retracts the alerts that exist only without the entry at `newIndex`, and emits those that exist only with it.
function emitDifference(context, newIndex) {
  const { summary, latestSummary, entries } = context.state;
  const isNewest = newIndex === entries.length - 1;
  const withEntry = { ...(isNewest ? latestSummary : summary) };
  for (const entry of isNewest ? [] : entries.slice(0, newIndex)) applyEntry(withEntry, entry);
  const withoutEntry = { ...withEntry };
  const added = applyEntry(withEntry, entries[newIndex]);
  for (const entry of entries.slice(newIndex + 1)) {
    const before = applyEntry(withoutEntry, entry);
    const after = applyEntry(withEntry, entry);
    for (const { alert, ...fields } of subtractAlerts(before, after)) {
      context.emit({ alert: "retracted", retracted_alert: alert, ...fields });
    }
    added.push(...subtractAlerts(after, before));
  }
  for (const alert of added) context.emit(alert);
  context.state.latestSummary = withEntry;
}

// `summary` covers the entries that have left the window, whose times are below `minTime`, and `latestSummary` all.
const createState = (summary, minTime) => ({ summary: { ...summary }, latestSummary: summary, minTime, entries: [] });

function addEntry(context, entry) {
  const secondsAhead = getSecondsAhead(entry[TIME]);
  if (secondsAhead > MAX_FUTURE_SECONDS) {
    context.emit(createAlert("rejected", entry, { seconds_ahead: secondsAhead }));
    return;
  }
  if (!context.state.entries) context.state = createState(INITIAL_SUMMARY, 0);
  const { summary, minTime, entries } = context.state;
  const index = entries.findLastIndex((other) => compareEntries(other, entry) <= 0) + 1;
  if (index > 0 && compareEntries(entries[index - 1], entry) === 0) return;
  if (entry[TIME] < minTime) {
    context.emit(createAlert("rejected", entry, { oldest_accepted_time: minTime }));
    return;
  }
  entries.splice(index, 0, entry);
  emitDifference(context, index);
  if (entries.length > WINDOW_SIZE) {
    const oldest = entries.shift();
    applyEntry(summary, oldest);
    context.state.minTime = oldest[TIME] + 1;
  }
}

// Continues from the converted state of an earlier layout, whose newest report had `time`.
function finishUpgrade(context, summaryFields, time) {
  const minTime = getSecondsAhead(time) > MAX_FUTURE_SECONDS ? 0 : time + 1;
  context.state = createState({ ...INITIAL_SUMMARY, ...summaryFields }, minTime);
}
