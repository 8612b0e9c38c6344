// Classifies drivers' notes, tracks the orders that they mention, and notifies customers.

const MAX_ORDER_COUNT = 10; // Per tenant: 8 to 12.
const MAX_WORD_COUNT = 24; // Per tenant: 18 to 30.
const STOP_WORDS = new Set(["the", "at", "for", "to", "by", "on", "is", "was", "min", "order"]);

const INTENTS = [
  {
    status: "delayed",
    pattern: /\b(?:late|delayed)\D*(\d+) ?min/i,
    template: "Order {order} is {detail} minutes late ({time}).",
  },
  {
    status: "delivered",
    pattern: /\bdelivered\b.*signed by (\p{L}+)/iu,
    template: "Order {order} was signed for by {detail} at {time}.",
  },
  { status: "failed", pattern: /\b(nobody|refused|closed)\b/i },
  { status: "loaded", pattern: /\bloaded (\d+) pallets?/i },
];

function createState(report, random) {
  const now = Date.parse(report.time);
  return {
    orders: Array.from({ length: MAX_ORDER_COUNT }, (_, index) => ({
      id: `ORD-${Math.floor(random(10000, 99999))}`,
      status: INTENTS[index % INTENTS.length].status,
      updatedAt: new Date(now - Math.floor(random(1, 9000)) * 1000).toISOString(),
    })),
    words: Array.from({ length: MAX_WORD_COUNT }, (_, index) => [
      `tag${index}`,
      round(random(0.1, 3), 2),
    ]),
    summary: "",
  };
}

function countWords(previous, note) {
  const counts = new Map(previous.map(([word, count]) => [word, round(count * 0.95, 2)]));
  for (const word of note.toLowerCase().split(/[^a-zà-ÿ]+/)) {
    if (word.length > 2 && !STOP_WORDS.has(word))
      counts.set(word, round((counts.get(word) ?? 0) + 1, 2));
  }
  return Array.from(counts)
    .sort(
      ([firstWord, first], [secondWord, second]) =>
        second - first || firstWord.length - secondWord.length,
    )
    .slice(0, MAX_WORD_COUNT);
}

export function onMessage(message, context) {
  const report = message.json();
  const state = loadState(context, report, createState);
  const note = report.note?.trim().replace(/\s+/g, " ");
  if (!note) return;
  state.words = countWords(state.words, note);

  const order = note.match(/ORD-\d{5}/)?.[0];
  const intent = INTENTS.find(({ pattern }) => pattern.test(note));
  if (order && intent) {
    const updatedAt = new Date(report.time).toISOString();
    const others = state.orders.filter(({ id }) => id !== order);
    state.orders = [{ id: order, status: intent.status, updatedAt }, ...others].slice(
      0,
      MAX_ORDER_COUNT,
    );
    if (intent.template) {
      const values = {
        order,
        detail: note.match(intent.pattern)[1],
        time: updatedAt.substring(11, 16),
      };
      context.emit({
        type: "customer_notification",
        text: intent.template.replace(/\{(\w+)\}/g, (_, name) => values[name]),
        link: `/track?order=${encodeURIComponent(order)}&driver=${encodeURIComponent(report.driver.id)}`,
        trace: report.trace,
      });
    }
  }

  const countByStatus = state.orders.reduce(
    (counts, { status }) => ({ ...counts, [status]: (counts[status] ?? 0) + 1 }),
    {},
  );
  state.summary = Object.keys(countByStatus)
    .sort()
    .map((status) => `${countByStatus[status]} ${status}`)
    .join(", ");
}
