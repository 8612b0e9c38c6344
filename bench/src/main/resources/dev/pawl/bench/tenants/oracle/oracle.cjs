// Runs the scripts in Node. ProcessOracle.java describes the protocol.
const { readSync, writeSync } = require("node:fs");

const HEADER_BYTES = 5;
const input = Buffer.alloc(1 << 20);
let inputStart = 0;
let inputEnd = 0;

// Returns the offset in input of the next size bytes, or exits at the end of the input.
function takeBytes(size) {
  if (inputEnd - inputStart < size) {
    inputEnd = input.copy(input, 0, inputStart, inputEnd);
    inputStart = 0;
    while (inputEnd < size) {
      const count = readSync(0, input, inputEnd, input.length - inputEnd);
      if (count === 0) process.exit(0);
      inputEnd += count;
    }
  }
  inputStart += size;
  return inputStart - size;
}

function encodeFrame(type, text) {
  const frame = Buffer.from(type.padEnd(HEADER_BYTES) + text);
  frame.writeUInt32BE(frame.length - HEADER_BYTES, 1);
  return frame;
}

function loadScript(source) {
  return new Function(`"use strict"; ${source.replace(/^export /gm, "")}; return onMessage;`)();
}

let onMessage;
let key;
let state;
let frames = [];
const emit = (value) => frames.push(encodeFrame("O", JSON.stringify(value)));

for (;;) {
  const header = takeBytes(HEADER_BYTES);
  const type = String.fromCharCode(input[header]);
  const text = input.toString("utf8", takeBytes(input.readUInt32BE(header + 1)), inputStart);
  if (type === "I") {
    const context = { key, state: JSON.parse(state), emit };
    onMessage({ key, json: () => JSON.parse(text) }, context);
    state = JSON.stringify(context.state);
  } else if (type === "M") {
    onMessage = loadScript(text.slice(text.indexOf("\n")));
  } else if (type === "K") {
    key = text;
    state = "{}";
  } else {
    const answer = Buffer.concat([...frames, encodeFrame("S", state)]);
    frames = [];
    for (let offset = 0; offset < answer.length; ) offset += writeSync(1, answer, offset);
  }
}
