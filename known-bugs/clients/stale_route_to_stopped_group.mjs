// P5: other groups keep serving. A service moves from its original group to another one and back, and that other group,
// which hosts nothing, then stops. Trigger: a gateway has served one query while the service was in the other group.
// With --control, it has served that query before the first move.

import { Cluster, IS_CONTROL, getModulePath, runCheck, sleepMs } from "./harness.mjs";

const OBSERVATION_MS = 30_000;

await runCheck(async () => {
  const cluster = await Cluster.startCluster(2, 4);
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"), "[7]");
  const originalGroup = JSON.parse(await cluster.requireCommand("service", "describe", "dev/counter", "--json")).group;
  const gateway = await cluster.startGateway();
  const runQuery = async () => (await fetch(`${gateway.url}/v1/query/dev/counter/get_count`)).json();
  if (IS_CONTROL) await runQuery();
  await cluster.requireCommand("service", "move", "dev/counter", "--group", 1 - originalGroup);
  if (!IS_CONTROL) await runQuery();
  await cluster.requireCommand("service", "move", "dev/counter", "--group", originalGroup);
  await sleepMs(1000);
  cluster.signalGroup(1 - originalGroup, "SIGKILL");

  console.log(
    `the service is in group ${originalGroup}; ssc query returns ${await cluster.requireCommand("query", "dev/counter", "get_count")}`,
  );
  let response;
  for (const endMs = performance.now() + OBSERVATION_MS; performance.now() < endMs; await sleepMs(500)) {
    if ((response = await runQuery()).reply === 7) return [];
  }
  return [`for ${OBSERVATION_MS} ms the gateway answers ${JSON.stringify(response)}`];
});
