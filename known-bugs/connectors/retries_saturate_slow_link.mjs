// G5: the Rust client needs no retry loop. A client with a link of 1 Mbit/s sends an update of 900 KB, which takes 7.2 s, with
// the CLI's default timeout of 30 s. Trigger: a healthy group of 7 members. With --control, the group has 1 member.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { Cluster, IS_CONTROL, allocatePort, getModulePath, runCheck } from "./harness.mjs";
import { writeLinkedClusterFile } from "./slow_link.mjs";

const LINK_BYTES_PER_SECOND = Number(process.env.LINK_MBIT_PER_SECOND ?? 1) * 125_000;

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, IS_CONTROL ? 1 : 7);
  await cluster.requireCommand("deploy", "dev/media", getModulePath("test-service"));
  const clusterFile = writeLinkedClusterFile(cluster, allocatePort, LINK_BYTES_PER_SECOND);
  const argumentList = ["call", "dev/media", "replace_blob", "-", "--cluster", clusterFile, "--key", cluster.keyFile];
  const [command, startMs] = [
    spawn(process.env.SSC, argumentList, { stdio: ["pipe", "inherit", "inherit"] }),
    performance.now(),
  ];
  command.stdin.end(`[{"$bytes":"${"00".repeat(900_000)}"}]`);
  const [exitCode] = await once(command, "close");
  const summary = `exit code ${exitCode} after ${Math.round(performance.now() - startMs)} ms`;
  console.log(summary);
  return exitCode === 0 ? [] : [summary];
});
