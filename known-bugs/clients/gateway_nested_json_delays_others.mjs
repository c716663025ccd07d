// C31: a heavy client does not delay a light one. One address keeps 24 JSON queries of 2 MB in progress, which is within all
// limits of the gateway, and another address sends queries of 20 KB. Trigger: the large bodies are nested 127 levels deep.
// With --control, the heavy address sends nothing.

import http from "node:http";
import { Cluster, IS_CONTROL, getModulePath, runCheck, sleepMs } from "./harness.mjs";

const [HEAVY_REQUEST_COUNT, NESTING_DEPTH, MAX_LATENCY_MS] = [24, 127, 3000];

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("deploy", "dev/log", getModulePath("test-service"));
  const gateway = await cluster.startGateway();
  const sendQuery = (localAddress, body) =>
    new Promise((resolve) => {
      const options = { localAddress, agent: false, method: "POST" };
      const handleResponse = (response) => response.resume().on("close", () => resolve(response.statusCode));
      http
        .request(`${gateway.url}/v1/query/dev/log/get_new_record`, options, handleResponse)
        .on("error", resolve)
        .end(body);
    });
  const heavyBody = `${"[".repeat(NESTING_DEPTH)}${"1,".repeat(1_000_000)}1${"]".repeat(NESTING_DEPTH)}`;
  const generateLoad = async () => {
    for (; ; await sleepMs(200)) await sendQuery("127.0.0.2", heavyBody);
  };
  if (!IS_CONTROL) Array.from({ length: HEAVY_REQUEST_COUNT }, generateLoad);
  await sleepMs(1000);

  const latenciesMs = [];
  for (let index = 0; index < 2; index++) {
    const startMs = performance.now();
    const status = await sendQuery("127.0.0.3", JSON.stringify(["x".repeat(20_000)]));
    latenciesMs.push(Math.round(performance.now() - startMs));
    console.log(`light query: status ${status} after ${latenciesMs.at(-1)} ms`);
  }
  return Math.min(...latenciesMs) > MAX_LATENCY_MS ? [`the queries of another address took ${latenciesMs} ms`] : [];
});
