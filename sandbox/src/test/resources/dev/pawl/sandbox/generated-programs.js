// Runs a random function, which tests the translation to register code. Follows traced-values.js.

const BINARY_OPERATORS = ["+", "+", "-", "*", "/", "%", "**", "&", "|", "^", "<<", ">>", ">>>", "&&", "||", "??"];
const TESTS = ["<", "<=", ">", ">=", "===", "!==", "==", "!=", "in", "instanceof"];

// The variables in scope. A few are still in their dead zone.
let variables = ["p", "q"];
let variableCount = 0;

const drawVariable = () => drawElement(variables);
const drawField = () => drawElement(["a", "a", "b", "length", "next"]);

function declareVariable() {
  variables.push(`v${variableCount++}`);
  return variables.at(-1);
}

function drawInScope(draw) {
  const outerVariables = [...variables];
  const text = draw();
  variables = outerVariables;
  return text;
}

function drawPattern(drawName, depth) {
  const drawItem = () => (depth < 2 && drawInteger(5) === 0 ? drawPattern(drawName, depth + 1) : drawName());
  const drawEntry = () => (drawInteger(4) === 0 ? `${drawItem()} = ${drawExpression(2)}` : drawItem());
  const drawRest = () => (drawInteger(5) === 0 ? `...${drawName()}` : "");
  return drawInteger(3) > 0
    ? `[${drawList(4, () => (drawInteger(5) === 0 ? "," : `${drawEntry()},`)).join("")} ${drawRest()}]`
    : `{ ${drawList(3, () => `${drawField()}: ${drawEntry()},`).join("")} ${drawRest()} }`;
}

function drawFunction(depth) {
  return drawInScope(() => {
    const parameters = drawList(3, () => (drawInteger(4) === 0 ? drawPattern(declareVariable, 1) : declareVariable()));
    return drawInteger(3) > 0
      ? `((${parameters}) => ${drawExpression(depth)})`
      : `(function (${parameters}) { ${drawStatement(2)} return [this === undefined, ...arguments]; })`;
  });
}

function drawExpression(depth) {
  if (depth > 2) return drawInteger(2) > 0 ? drawVariable() : drawInteger(2) > 0 ? `(${drawElement(NUMBERS)})` : drawValue();
  const child = () => drawExpression(depth + 1 + drawInteger(2));
  const target = () => drawElement([drawVariable, drawVariable, () => `${child()}.${drawField()}`, () => `${child()}[${child()}]`])();
  const member = () =>
    drawElement([() => `${drawField()}: ${child()}`, () => `${drawField()}: ${child()}`, () => `1: ${child()}`, () => `[${child()}]: ${child()}`, () => `...${child()}`, () => "b() {}"])();
  const elements = () => drawList(4, () => drawElement(["", "", "", "..."]) + child());
  return `(${drawElement([
    () => `${child()} ${drawElement(BINARY_OPERATORS)} ${child()}`,
    () => `${child()} ${drawElement(BINARY_OPERATORS)} ${child()}`,
    () => `${child()} ${drawElement(TESTS)} ${child()}`,
    () => `${child()} ${drawElement(["===", "!==", "==", "!="])} ${drawElement(["null", "undefined"])}`,
    () => `${drawElement(["-", "+", "~", "!", "!!", "typeof ", "void "])}${child()}`,
    () => `${child()} ? ${child()} : ${child()}`,
    () => `${target()} = ${child()}`,
    () => `${target()} ${drawElement(BINARY_OPERATORS)}= ${child()}`,
    () => drawElement([() => `${target()}++`, () => `${target()}--`, () => `++${target()}`, () => `delete ${child()}.a`])(),
    () => `${drawPattern(target, 1)} = ${drawElement([child(), "p"])}`,
    () => `${child()}${drawElement([".", "?."])}${drawField()}`,
    () => `${child()}[${child()}]`,
    () => `[${elements()}]`,
    () => `[{ a: 1 }, ${"0,".repeat(drawElement([0, 31, 33]))} ${child()}]`,
    () => `{ ${drawList(5, member)} }`,
    () => `\`<\${${child()}}>\``,
    () => `${drawFunction(depth + 1)}(${elements()})`,
    () => `${drawElement([child(), "p"])}.${drawElement(["map", "filter", "reduce"])}(${drawFunction(depth + 1)})`,
    () => `${drawElement(["Math.max", "Math.round", "new Array", "p.push", "p.pop"])}(${elements()})`,
    () => `note(${child()}), ${child()}`,
  ])()})`;
}

function drawStatement(depth) {
  const expression = () => drawExpression(depth > 1 ? 2 : 1);
  const block = () => drawInScope(() => `{\n${drawList(4, () => drawStatement(depth + 1)).join("\n")}\n}`);
  const loopBody = () => `{ if (++stepCount > 40) return; ${block()} if (${expression()}) ${drawElement(["break", "continue", "return p"])}; ${block()} }`;
  const iterable = () => (drawInteger(2) > 0 ? `(${drawElement(ARRAYS)})` : drawElement([expression(), "p"]));
  const declare = (value) => `${drawElement(["const", "let", "let", "var"])} ${declareVariable()} = ${value};`;
  const simple = [
    () => declare(expression()),
    () => declare(drawValue()),
    () => declare(drawElement(NUMBERS)),
    () => `${expression()};`,
    () => `note(${expression()});`,
    () => `${drawVariable()} ${drawElement(["+=", "+=", "-=", "="])} ${expression()};`,
    () => `${drawVariable()}${drawElement(["++", "--"])};`,
    () => `note([${drawVariable()}, ${drawVariable()}]);`,
    () => ((value) => `let ${drawPattern(declareVariable, 0)} = ${value};`)(iterable()),
    () => (drawInteger(4) === 0 ? `${drawElement(PROTOCOL_CHANGES)};` : ""),
  ];
  const compound = [
    () => `if (${expression()}) ${block()} else ${block()}`,
    () => drawInScope(() => ((value) => `for (const ${declareVariable()} of ${value}) ${loopBody()}`)(iterable())),
    () => drawInScope(() => ((value) => `for (let ${drawPattern(declareVariable, 1)} of ${value}) ${loopBody()}`)(iterable())),
    () => drawInScope(() => ((value) => `for (const ${declareVariable()} in ${value}) ${loopBody()}`)(expression())),
    () => drawInScope(() => ((name) => `for (let ${name} = 0; ${name} < 3; ${name}++) ${loopBody()}`)(declareVariable())),
    () => `do ${loopBody()} while (${expression()});`,
    () => `try ${block()} catch (error) { note(error); ${block()} }`,
    () => `try ${block()} finally ${block()}`,
    () => drawInScope(() => `switch (${expression()}) { case 1: ${declare(expression())} case ${expression()}: ${block()} break; default: ${block()} }`),
    () => drawInScope(() => ((name) => `for (const index of [0, 1]) { if (index) note(${name}); let ${name} = ${expression()}; }`)(declareVariable())),
  ];
  return drawElement(depth < 2 && drawInteger(3) === 0 ? compound : simple)();
}

// An exception leaves the rest of a call to the bytecode, so each part is a function of its own.
function drawPart() {
  const body = drawInScope(() => `${Array.from({ length: 4 }, () => drawStatement(0)).join("\n")}\nreturn [${variables}];`);
  return `try { note(((p, q) => { let stepCount = 0;\n${body} })([...p], { ...q })); } catch (error) { note(error); }\n`;
}

export function onMessage(message, context) {
  randomState = Math.imul(message.json(), 0x9e3779b9);
  runTraced(drawElement(["", '"use strict";']) + drawPart() + drawPart() + drawPart(), context);
}
