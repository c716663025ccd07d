// G13: the TypeScript client stops at `timeoutMs`. Trigger: the client has corrected its clock more than 10 s before the
// group becomes silent. With --control, its clock is right.

import { Cluster, IS_CONTROL, getModulePath, importTypeScriptClient, runCheck, sleepMs } from "./harness.mjs";

const TIMEOUT_MS = 8000;

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 4);
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"));
  const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
  const client = new ssc.Client({ clusterKeys, signer, gateways: [cluster.gatewayUrl], timeoutMs: TIMEOUT_MS });
  const readRealTimeMs = Date.now;
  if (!IS_CONTROL) Date.now = () => readRealTimeMs() - 60_000;
  const runUpdate = () => client.update(ssc.buildCall("update", "dev/counter", "add", [1]));
  await runUpdate();
  await sleepMs(10_500);
  cluster.signalGroup(0, "SIGSTOP");
  const startMs = performance.now();
  const error = await runUpdate().catch((error) => error);
  const durationMs = Math.round(performance.now() - startMs);
  console.log(`after ${durationMs} ms: ${error}`);
  return durationMs > 1.4 * TIMEOUT_MS ? [`the update ended after ${durationMs} ms; timeoutMs is ${TIMEOUT_MS}`] : [];
});
