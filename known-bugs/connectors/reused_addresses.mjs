// G10: a client with the first cluster file follows every update while one of its addresses, in any group, leads to a running
// replica. All members of group 1 get new addresses, and group 0 keeps its own.
// Trigger: the old machines of group 1 now run another cluster. With --control, their ports refuse connections.

import { Cluster, IS_CONTROL, allocatePort, getModulePath, runCheck, sleepMs, waitUntil } from "./harness.mjs";

const QUERY_COUNT = 20;
const parsePort = (address) => Number(address.split(":")[1]);

await runCheck(async () => {
  const cluster = await Cluster.startCluster(2, 4);
  const firstClusterFile = cluster.copyClusterFile("laptop");
  await cluster.requireCommand("service", "create", "dev/counter", getModulePath("counter"), "[7]", "--group", 1);
  for (const entry of cluster.listReplicas(1)) {
    await cluster.requireCommand("registry", "set-address", entry.replica, `127.0.0.1:${allocatePort()}`);
    await sleepMs(500);
    cluster.signalReplicas([entry], "SIGKILL");
    await sleepMs(500);
    cluster.startCommand(["node", "run", "--replica", entry.replica]);
  }
  if (!IS_CONTROL) {
    const ports = ["--base-port", parsePort(cluster.listReplicas(1)[0].address), "--gateway-port", allocatePort()];
    const otherCluster = cluster.startCommand(["dev", "--data-dir", "other", "--groups", 1, ...ports]);
    await waitUntil("the other cluster is ready", () =>
      otherCluster.outputLines.some((line) => line.startsWith("ready")),
    );
  }
  // The listing needs a quorum in both groups.
  await cluster.requireCommand("service", "list");
  let failureCount = 0;
  for (let index = 0; index < QUERY_COUNT; index++) {
    const query = await cluster.runCommand(["query", "dev/counter", "get_count"], { SSC_CLUSTER: firstClusterFile });
    console.log(
      `with the first cluster file: exit code ${query.exitCode} after ${query.durationMs} ms: ${query.stdout}${query.stderr}`,
    );
    failureCount += Number(query.exitCode !== 0);
  }
  return failureCount > 0 ? [`${failureCount} of ${QUERY_COUNT} queries did not find the healthy group`] : [];
});
