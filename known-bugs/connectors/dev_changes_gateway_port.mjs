// G25: `ssc dev` resumes an existing directory with the same ports. The first run has `--gateway-port`.
// Trigger: the second run has no option. With --control, it repeats that option.
// The script runs in a network namespace of its own, because the kernel chooses the port of the second gateway.

import { spawnSync } from "node:child_process";
import { Cluster, IS_CONTROL, runCheck, waitUntil } from "./harness.mjs";

if (!process.env.IS_IN_NAMESPACE) {
  if (spawnSync("unshare", ["-rn", "ip", "link", "set", "lo", "up"], { stdio: "inherit" }).status !== 0)
    process.exit(2);
  const argumentList = ["-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", ...process.argv];
  process.exit(
    spawnSync("unshare", argumentList, { stdio: "inherit", env: { ...process.env, IS_IN_NAMESPACE: "1" } }).status ?? 2,
  );
}

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.stopCluster();
  const command = cluster.startCommand([
    "dev",
    "--json",
    "--data-dir",
    cluster.directory,
    ...(IS_CONTROL ? ["--gateway-port", cluster.gatewayPort] : []),
  ]);
  await waitUntil("the cluster is ready", () => command.outputLines.length > 0);
  const { gateway } = JSON.parse(command.outputLines[0]);
  return gateway === cluster.gatewayUrl ? [] : [`the gateway is at ${gateway}; expected ${cluster.gatewayUrl}`];
});
