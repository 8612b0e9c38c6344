// Each timer changes the state at random, after comparing it with a model that has had the same changes in memory.

const NAMES = ["a", "b", "c", "é", "😀", "7"];

function listContainers(value, containers = new Set()) {
  if (typeof value !== "object" || value === null || containers.has(value)) return containers;
  containers.add(value);
  for (const member of Object.values(value)) listContainers(member, containers);
  return containers;
}

// `names` with an array index need JSON.stringify, and the others take the encoder of plain data.
function changeGraph(root, names) {
  const containers = [...listContainers(root)];
  const target = drawElement(containers);
  const value = drawElement([
    () => drawElement([0, -0, 1.5, null, "", " \t[", "é€😀", "\ud800"]),
    () => drawElement([[], {}]),
    () => [drawInteger(3), { a: -0 }],
    () => drawElement(containers),
    () => drawElement(containers),
  ])();
  if (listContainers(value).has(target)) return;
  target[Array.isArray(target) ? drawInteger(target.length + 1) : drawElement(names)] = value;
}

function applyStep(root, seed, step) {
  randomState = Math.imul(8 * seed + step, 0x9e3779b9);
  for (let count = 0; count < 10; count++) changeGraph(root, seed % 2 ? NAMES : NAMES.slice(0, -1));
}

// Names each container by its order of discovery, so that equal descriptions mean equal identities.
function describeGraph(root) {
  const containers = [...listContainers(root)];
  const describeMember = ([name, value]) =>
    `${name}=${containers.includes(value) ? `#${containers.indexOf(value)}` : Object.is(value, -0) ? "-0" : value}`;
  return containers.map((value) => `${Array.isArray(value)}(${Object.entries(value).map(describeMember)})`).join();
}

export function onMessage() {}

export function onTimer(seed, { state }) {
  const { stepCount = 0, root = {} } = state;
  const model = {};
  for (let step = 0; step < stepCount; step++) applyStep(model, seed, step);
  if (describeGraph(root) !== describeGraph(model)) {
    throw new Error(`the state is ${describeGraph(root)}, expected ${describeGraph(model)}`);
  }
  applyStep(root, seed, stepCount);
  Object.assign(state, { stepCount: stepCount + 1, root });
}
