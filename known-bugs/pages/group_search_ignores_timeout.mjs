// G6, true outcomes for clients. Both original groups are paused, and `ssc lookup --timeout-s 2` has the first cluster file.
// Trigger: the request is of an added group. With --control, it is of group 0.
import { Cluster, IS_CONTROL, getModulePath, requireCondition, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const cluster = await Cluster.startCluster(2, 4);
  const clusterFile = cluster.copyClusterFile("first");
  await cluster.addGroup();
  await cluster.requireCommand(
    "service",
    "create",
    "dev/counter",
    getModulePath("counter"),
    "--group",
    IS_CONTROL ? 0 : 2,
  );
  const { reference } = JSON.parse(await cluster.requireCommand("call", "dev/counter", "add", "[1]", "--json"));
  for (const group of [0, 1]) cluster.signalGroup(group, "SIGSTOP");
  const { exitCode, durationMs } = await cluster.runCommand([
    "lookup",
    reference,
    "--cluster",
    clusterFile,
    "--timeout-s",
    2,
  ]);
  requireCondition(exitCode !== 2, "ssc lookup has refused its arguments");
  const summary = `ssc lookup --timeout-s 2 exited with ${exitCode} after ${durationMs} ms`;
  console.log(summary);
  return durationMs > 6000 ? [summary] : [];
});
