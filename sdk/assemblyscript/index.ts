// The Pawl guest interface for AssemblyScript. Compile with `asc --runtime stub`.
//
// A module exports on_message(), and optionally on_timer(id: i32). Only the state survives a
// callback: linear memory and globals start from the module's image every time, so no garbage
// collector is needed. `throw` and a failed `assert` trap, which discards all effects of the
// callback and records a dead letter.
//
// To change the form of the state, export the functions state_version(): i32, which is 1 at first,
// and on_upgrade(previousStateVersion: i32). That converts the states of the version before it, or
// of all from oldest_state_version(): i32.
//
// Top-level code runs once, before the image is taken, and may only call readConfig.

import * as host from "./host";

export const MAX_KEY_SIZE = 1024;
export const MAX_STATE_SIZE = 65536;

/** Returns the message's payload, which is empty in on_timer and on_upgrade. */
export function readInput(): ArrayBuffer {
  const payload = new ArrayBuffer(host.input_size());
  host.input_read(changetype<usize>(payload), 0, payload.byteLength);
  return payload;
}

/** Returns the payload, decoded as UTF-8. */
export function readInputText(): string {
  return String.UTF8.decode(readInput());
}

/** Returns the module's configuration. Top-level code runs again when it changes. */
export function readConfig(): ArrayBuffer {
  const config = new ArrayBuffer(host.config_size());
  host.config_read(changetype<usize>(config), 0, config.byteLength);
  return config;
}

/** Returns the instance's key. */
export function readKey(): string {
  const address = memory.data(MAX_KEY_SIZE);
  return String.UTF8.decodeUnsafe(address, host.key_read(address, MAX_KEY_SIZE));
}

/** Returns the size of the state, which starts empty. A read or write outside it traps. */
export function getStateSize(): i32 {
  return host.state_size();
}

/** Sets the size of the state, from 0 to MAX_STATE_SIZE. Added bytes are zero. */
export function resizeState(size: i32): void {
  host.state_resize(size);
}

/** Returns a copy of `length` bytes of the state at `offset`. */
export function readState(offset: i32, length: i32): ArrayBuffer {
  const bytes = new ArrayBuffer(length);
  host.state_read(changetype<usize>(bytes), offset, length);
  return bytes;
}

/** Overwrites the state at `offset` with `bytes`. */
export function writeState(offset: i32, bytes: ArrayBuffer): void {
  host.state_write(offset, changetype<usize>(bytes), bytes.byteLength);
}

/** Returns the little-endian number at `offset` of the state. */
export function readStateNumber<T extends number>(offset: i32): T {
  if (isReference<T>()) ERROR("T must be a number type");
  const address = memory.data(sizeof<T>());
  host.state_read(address, offset, sizeof<T>());
  return load<T>(address);
}

/** Overwrites the state at `offset` with a little-endian number. */
export function writeStateNumber<T extends number>(offset: i32, value: T): void {
  if (isReference<T>()) ERROR("T must be a number type");
  const address = memory.data(sizeof<T>());
  store<T>(address, value);
  host.state_write(offset, address, sizeof<T>());
}

/** Adds an output, which consumers receive after the callback's checkpoint commits. */
export function emit(payload: ArrayBuffer): void {
  host.emit(changetype<usize>(payload), payload.byteLength);
}

/** Adds an output of UTF-8 text. */
export function emitText(text: string): void {
  emit(String.UTF8.encode(text));
}

/** Sends a message to `key` of the tenant's stream `stream`, after the callback's checkpoint commits. */
export function send(stream: string, key: string, payload: ArrayBuffer): void {
  const streamBytes = String.UTF8.encode(stream);
  const keyBytes = String.UTF8.encode(key);
  host.send(
    changetype<usize>(streamBytes),
    streamBytes.byteLength,
    changetype<usize>(keyBytes),
    keyBytes.byteLength,
    changetype<usize>(payload),
    payload.byteLength,
  );
}

/** Returns milliseconds since the Unix epoch. The value is constant within a callback. */
export function getNowMillis(): i64 {
  return host.now_millis();
}

/** Returns a pseudorandom value that a replay sees again. It is not cryptographic. */
export function getRandomU64(): u64 {
  return host.random_u64();
}

/** Sets a durable timer. Setting an `id` again replaces its timer. */
export function setTimer(id: i32, deadlineMillis: i64): void {
  host.timer_set(id, deadlineMillis);
}

/** Cancels the timer `id`, if it is set. */
export function cancelTimer(id: i32): void {
  host.timer_cancel(id);
}

/** Writes a line to the tenant's rate-limited log. */
export function log(line: string): void {
  const bytes = String.UTF8.encode(line);
  host.log(changetype<usize>(bytes), bytes.byteLength);
}
