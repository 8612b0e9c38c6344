// Onboards a tenant and sends to it through the generated client.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Configuration, DefaultApi } from "./typescript-fetch";

async function checkClient(): Promise<void> {
  const api = new DefaultApi(
    new Configuration({ basePath: process.env.PAWL_URL, accessToken: process.env.PAWL_TOKEN }),
  );
  const stream = { tenant: "typescript", stream: "gps" };
  const module = { ...stream, module: "distance" };
  const payload = { latitude: 53.4, longitude: -2.9 };

  await api.createTenant({ tenant: "typescript" });
  const quotas = await api.changeQuotas({ tenant: "typescript", quotas: { timerCount: 7 } });
  assert.equal(quotas.timerCount, 7);
  const body = new Blob([new Uint8Array(readFileSync(String(process.env.MODULE_FILE)))]);
  assert.ok((await api.deployModule({ ...module, body })).changed);

  const first = await api.sendMessages({ ...stream, message: [{ key: "bus-7", sequence: 1, payload }] });
  assert.equal(first.applied, 1);
  const streamMessage = [1, 2].map((sequence) => ({ stream: "typescript/gps", key: "bus-7", sequence, payload }));
  assert.deepEqual(await api.sendToStreams({ streamMessage }), { applied: 1, duplicates: 1 });

  assert.equal((await api.replayInstance({ ...module, key: "bus-7" })).stepCount, 2);
  assert.deepEqual((await api.getCluster()).partitionReplicaIds[0], [1]);
  console.log("The TypeScript client works.");
}

checkClient();
