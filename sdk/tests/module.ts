// Replaces the example in bin/test-sdks. Its top-level code takes more fuel than a callback has.

import * as pawl from "./pawl/index";

const config = pawl.readConfig();
const stepCounts = new Uint32Array(1);
for (let index = 0; index < 3_000_000; index++) stepCounts[0]++;

export function on_message(): void {
  assert(stepCounts[0] == 3_000_000);
  assert(Date.now() == pawl.getNowMillis() && Math.random() != Math.random());
  console.log("checked");
  pawl.emit(config);
  pawl.send("sink", "total", String.UTF8.encode("sent"));
}

export function state_version(): i32 {
  return 3;
}

export function oldest_state_version(): i32 {
  return 1;
}

export function on_upgrade(_previousStateVersion: i32): void {}
