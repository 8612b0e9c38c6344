// What a JavaScript module sees. It is one ECMAScript module, which exports:
//
//   onMessage(message: Message, context: Context)
//   onTimer(id: number, context: Context), optionally
//   stateVersion: number, optionally: the form of the state; by default the previous version's, and at first 1
//   onUpgrade(previousStateVersion: number, context: Context), optionally, and only with stateVersion
//   oldestStateVersion: number, optionally: the oldest that onUpgrade converts; by default stateVersion - 1
//
// Only the state survives a callback: every variable starts from the value that the script's
// top-level code left. An exception discards all effects of the callback and records a dead letter.

interface Payload {
  /** Parses the bytes as JSON, or throws. */
  json(): any;
  /** Decodes the bytes as UTF-8, with U+FFFD for each invalid sequence. */
  text(): string;
  bytes(): Uint8Array;
}

interface Message extends Payload {
  readonly key: string;
}

interface Context<State extends object = any> {
  readonly key: string;
  /** Starts empty, and is saved as up to 64 KiB of JSON. `{}` deletes an instance that has no timers. */
  state: State;
  /** Adds an output: the bytes of a Uint8Array, or any other value as JSON. */
  emit(value: unknown): void;
  /** Forwards a value, encoded as for `emit`, exactly once to a key of one of the tenant's streams. */
  send(stream: string, key: string, value: unknown): void;
  /** Sets a durable timer, in milliseconds since the Unix epoch. An `id` that is set is replaced. */
  setTimer(id: number, deadline: number | Date): void;
  cancelTimer(id: number): void;
}

declare const pawl: {
  /** The module's configuration. Parse it at the top level, which runs again when it changes. */
  readonly config: Payload;
};

/** Each method writes a line to the tenant's rate-limited log. */
declare const console: Record<"debug" | "error" | "info" | "log" | "warn", (...values: unknown[]) => void>;
