// One Durable Object for each instance. Each tenant's module is a Worker with this code and its rule.js.
import { DurableObject } from "cloudflare:workers";
import { onMessage } from "rule.js";

export class Instance extends DurableObject {
  // The state stays in memory as an object, so a message never has to read or parse it.
  #state = JSON.parse(this.ctx.storage.kv.get("state") ?? "{}");

  // Returns the outputs. The output gate holds the answer until the write is on disk.
  apply(key, payloads) {
    const outputs = [];
    const context = {
      key,
      state: this.#state,
      emit: (value) => outputs.push(JSON.stringify(value)),
    };
    for (const payload of payloads) {
      onMessage({ key, json: () => JSON.parse(payload) }, context);
    }
    this.#state = context.state;
    this.ctx.storage.kv.put("state", JSON.stringify(context.state));
    return outputs;
  }

  readState() {
    return [JSON.stringify(this.#state)];
  }
}
