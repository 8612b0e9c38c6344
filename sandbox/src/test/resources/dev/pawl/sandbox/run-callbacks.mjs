// Runs guests on V8, for V8Oracle.java. All integers are little-endian i32.
//
// Standard input, per guest: binary size, callback count, 1 to restore memory, then the binary.
// Standard output, per guest: reply size, then for each on_timer(id) either the length and bytes of
// its only output, or -1 if it trapped.
import { readSync, writeSync } from "node:fs";

Error.stackTraceLimit = 0;

function readBytes(size) {
  const bytes = Buffer.alloc(size);
  for (let offset = 0; offset < size; ) {
    const count = readSync(0, bytes, offset, size - offset);
    if (count === 0) process.exit(0);
    offset += count;
  }
  return bytes;
}

function runCallbacks(binary, callbackCount, restoresMemory) {
  let reply = Buffer.alloc(1 << 20);
  let size = 4;
  function append(length, address) {
    if (size + 4 + length > reply.length - 4) reply = Buffer.concat([reply], 2 * (size + length));
    size = reply.writeInt32LE(length, size);
    for (let index = 0; index < length; index++) reply[size++] = memory[address + index];
  }
  const imports = { pawl: { emit: (address, length) => append(length, address) } };
  const { exports } = new WebAssembly.Instance(new WebAssembly.Module(binary), imports);
  const memory = new Uint8Array(exports.memory.buffer);
  const image = memory.slice();
  for (let id = 0; id < callbackCount; id++) {
    if (restoresMemory) memory.set(image);
    try {
      exports.on_timer(id);
    } catch (error) {
      if (!(error instanceof WebAssembly.RuntimeError)) throw error;
      append(-1);
    }
  }
  reply.writeInt32LE(size - 4, 0);
  return reply.subarray(0, size);
}

for (;;) {
  const header = readBytes(12);
  const binary = readBytes(header.readInt32LE(0));
  const reply = runCallbacks(binary, header.readInt32LE(4), header.readInt32LE(8) === 1);
  for (let offset = 0; offset < reply.length; ) offset += writeSync(1, reply, offset);
}
