// One Durable Object for each instance. Each tenant's module is a Worker with this code and its rule.js.
import { DurableObject } from "cloudflare:workers";
import { onMessage } from "rule.js";

export class Instance extends DurableObject {
  // The state stays in memory as an object, so a message never has to read or parse it.
  #state;

  // A table with one row takes a third fewer bytes of writes than the key-value API.
  constructor(ctx, env) {
    super(ctx, env);
    ctx.storage.sql.exec("CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, json TEXT)");
    const [row] = ctx.storage.sql.exec("SELECT json FROM state").toArray();
    this.#state = JSON.parse(row?.json ?? "{}");
  }

  // Takes and returns lines, because a call with strings is cheaper than one with arrays. The output
  // gate holds the answer until the write is on disk.
  apply(key, payloads) {
    const outputs = [];
    const emit = (value) => outputs.push(JSON.stringify(value));
    const context = { key, state: this.#state, emit };
    for (const payload of payloads.split("\n")) {
      onMessage({ key, json: () => JSON.parse(payload) }, context);
    }
    this.#state = context.state;
    this.ctx.storage.sql.exec("REPLACE INTO state VALUES (1, ?)", JSON.stringify(context.state));
    return outputs.join("\n");
  }

  readState() {
    return JSON.stringify(this.#state);
  }
}
