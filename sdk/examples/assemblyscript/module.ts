// Numbers each key's messages, and reports a key that is silent for a minute.
// The state is the message count, a little-endian u32.

import * as pawl from "../../assemblyscript/index";

const SILENCE_TIMER_ID = 1;
const SILENCE_TIMEOUT_MILLIS: i64 = 60_000;

export function on_message(): void {
  assert(pawl.readInput().byteLength > 0, "the payload is empty");
  if (pawl.getStateSize() == 0) {
    pawl.log("first message");
    pawl.resizeState(sizeof<u32>());
  }
  const messageCount = pawl.readStateNumber<u32>(0) + 1;
  pawl.writeStateNumber<u32>(0, messageCount);

  pawl.emitText(`message ${messageCount}`);
  pawl.setTimer(SILENCE_TIMER_ID, pawl.getNowMillis() + SILENCE_TIMEOUT_MILLIS);
}

export function on_timer(id: i32): void {
  pawl.emitText(`${pawl.readKey()} is silent`);
}
