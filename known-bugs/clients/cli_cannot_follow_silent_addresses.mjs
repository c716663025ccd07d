// G10: a client with the first cluster file follows every update while one of its addresses, in any group, leads to a running
// replica. All members of group 1 get new addresses, and group 0 keeps its own. Trigger: the old addresses are silent, as
// those of machines that are switched off. With --control, they refuse connections. In both cases, group 0 has a round-trip
// time of 200 ms.

import net from "node:net";
import { Cluster, IS_CONTROL, allocatePort, getModulePath, runCheck, sleepMs, startProxy } from "./harness.mjs";

const [QUERY_COUNT, ONE_WAY_DELAY_MS] = [5, 100];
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
    if (!IS_CONTROL) net.createServer({ pauseOnConnect: true }).listen(parsePort(entry.address), "127.0.0.1");
  }
  cluster.signalGroup(0, "SIGKILL");
  await sleepMs(1000);
  for (const { replica, address } of cluster.listReplicas(0)) {
    const port = allocatePort();
    cluster.startCommand(["node", "run", "--replica", replica, "--listen", `127.0.0.1:${port}`]);
    await startProxy(port, () => () => sleepMs(ONE_WAY_DELAY_MS), parsePort(address));
  }
  // The listing needs a quorum in both groups.
  await cluster.requireCommand("service", "list");
  console.log(
    `with the current addresses, the count is ${await cluster.requireCommand("query", "dev/counter", "get_count")}`,
  );

  let failureCount = 0;
  for (let index = 0; index < QUERY_COUNT; index++) {
    const query = await cluster.runCommand(["query", "dev/counter", "get_count", "--timeout-s", 40], {
      SSC_CLUSTER: firstClusterFile,
    });
    console.log(
      `with the first cluster file: exit code ${query.exitCode} after ${query.durationMs} ms: ${query.stdout}${query.stderr}`,
    );
    failureCount += Number(query.exitCode !== 0);
  }
  return failureCount > 0 ? [`${failureCount} of ${QUERY_COUNT} queries did not find the healthy group`] : [];
});
