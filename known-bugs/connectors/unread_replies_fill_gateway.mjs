// G17: one address gets a quarter of the 256 MiB for bodies. One anonymous address sends 250 JSON queries within all limits, whose
// reply is 1 MB of text that JSON must escape. Trigger: it does not read the responses. With --control, it reads them.

import fs from "node:fs";
import net from "node:net";
import { Cluster, IS_CONTROL, getModulePath, runCheck, sleepMs } from "./harness.mjs";

const MAX_RESIDENT_MIB = 512;

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("deploy", "dev/feed", getModulePath("test-service"));
  for (let index = 0; index < 50; index++)
    await cluster.requireCommand("call", "dev/feed", "append", JSON.stringify(["\u0001".repeat(20_000)]));
  const gateway = await cluster.startGateway();
  for (let index = 0; index < 250; index++) {
    const socket = net.connect(gateway.port, "127.0.0.1").on("error", () => undefined);
    socket.write("GET /v1/query/dev/feed/list_lines HTTP/1.1\r\nHost: gateway\r\n\r\n");
    if (IS_CONTROL) socket.resume();
    await sleepMs(35);
  }
  await sleepMs(1000);
  const peakMiB = Math.round(
    Number(/VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${gateway.process.pid}/status`, "utf8"))[1]) / 1024,
  );
  console.log(`the peak resident memory of the gateway is ${peakMiB} MiB`);
  return peakMiB > MAX_RESIDENT_MIB ? [`one address took the gateway to ${peakMiB} MiB`] : [];
});
