// Runs functions on both sides of each limit of register code.

const repeat = (count, create, separator = "") => Array.from({ length: count }, (_, index) => create(index)).join(separator);

const BODIES = [
  // Constants, tracked locals, arguments of a call and the depth of the stack, and fields of a literal.
  (count) => `return ${repeat(count, (index) => `x * ${index}.5`, "+")};`,
  (count) => `${repeat(count, (index) => `let v${index} = [x++];`)} try { z; } catch { x = -x; } let z; return [x, v${count - 1}];`,
  (count) => `return Array.of(${repeat(count, () => "x", ",")}).length;`,
  (count) => `return { ${repeat(count, (index) => `f${index}: x++`, ",")} };`,
  // The distance of a jump, and the size of the bytecode.
  (count) => `let y = 0; for (let round = 0; round < 2; round++) { ${"y = x ^ y + x; y = x - y;".repeat(count * 5)} } return y;`,
];

export function onMessage(message, context) {
  for (const createBody of BODIES) {
    for (const count of [63, 65, 199, 201, 254, 256, 280]) {
      context.emit(new Function("x", createBody(count))(message.json() + 3));
    }
  }
  const countDown = (depth) => (depth === 0 ? 0 : 1 + countDown(depth - 1));
  const countNested = (depth) => (depth === 0 ? 0 : 1 + [depth - 1].map(countNested)[0]);
  context.emit([countDown(700), countNested(200)]);
  // Atoms beyond 16 bits.
  const names = Array.from({ length: 66_000 }, () => Symbol());
  context.emit(new Function("x", "x.lateName = 1; x.lateName += x.a; return [x, x.lateName];")({ a: names.length }));
}
