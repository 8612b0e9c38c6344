// Calls the callbacks in Node.js. `pawl module run` runs the bundle in Pawl's own engine.

import assert from "node:assert/strict";
import { test } from "node:test";
import { onMessage, onTimer, type State } from "./module";

function createMessage(text: string): Message {
  return {
    key: "truck-1",
    text: () => text,
    json: () => JSON.parse(text),
    bytes: () => new TextEncoder().encode(text),
  };
}

/** Returns a context that records the effects of the callbacks. */
function createContext() {
  const outputs: unknown[] = [];
  const deadlinesById = new Map<number, number>();
  const context: Context<State> = {
    key: "truck-1",
    state: {},
    emit: (value) => outputs.push(value),
    send: (stream, key, value) => outputs.push({ stream, key, value }),
    setTimer: (id, deadline) => deadlinesById.set(id, Number(deadline)),
    cancelTimer: (id) => deadlinesById.delete(id),
  };
  return { context, outputs, deadlinesById };
}

test("numbers the messages, and reports a minute of silence", (t) => {
  t.mock.method(Date, "now", () => 1_000);
  const { context, outputs, deadlinesById } = createContext();

  onMessage(createMessage("departed"), context);
  onMessage(createMessage("arrived"), context);
  onTimer(1, context);

  assert.deepEqual([...deadlinesById], [[1, 61_000]]);
  assert.deepEqual(outputs, [{ message: 1 }, { message: 2 }, { silent: "truck-1" }]);
});

test("refuses an empty payload", () => {
  assert.throws(() => onMessage(createMessage(""), createContext().context), /empty/);
});
