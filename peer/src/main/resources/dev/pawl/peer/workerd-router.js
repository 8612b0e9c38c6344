// Takes a batch with a line "STREAM MODULE_COUNT KEY PAYLOAD" for each message, and answers with a
// line "KEY MODULE_INDEX TEXT" for each output. With the path /states, the texts are the states.
// Tabs separate the fields. An object gets all its messages of a batch in one call.

const idByName = new Map();

function getStub(namespace, name) {
  let id = idByName.get(name);
  if (id === undefined) {
    id = namespace.idFromName(name);
    idByName.set(name, id);
  }
  return namespace.get(id);
}

export default {
  async fetch(request, env) {
    const readsStates = request.url.endsWith("/states");
    const groups = new Map();
    for (const line of (await request.text()).split("\n")) {
      const [stream, moduleCount, key, payload] = line.split("\t");
      if (payload === undefined) continue;
      if (groups.has(key)) groups.get(key).payloads.push(payload);
      else groups.set(key, { stream, moduleCount: Number(moduleCount), payloads: [payload] });
    }

    let answer = "";
    const calls = [];
    for (const [key, { stream, moduleCount, payloads }] of groups) {
      for (let index = 0; index < moduleCount; index++) {
        const name = `${key}\t${index}`;
        const stub = getStub(env[`rule_${stream}_${index}`], name);
        const call = readsStates ? stub.readState() : stub.apply(key, payloads.join("\n"));
        calls.push(
          call.then((texts) => {
            if (texts === "") return;
            for (const text of texts.split("\n")) answer += `${name}\t${text}\n`;
          }),
        );
      }
    }
    await Promise.all(calls);
    return new Response(answer);
  },
};
