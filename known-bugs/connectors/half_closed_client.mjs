// G16: the gateway responds to a complete request. Trigger: the client closes its sending direction after the request, as
// `nc -N` does. With --control, it does not.

import net from "node:net";
import { Cluster, IS_CONTROL, getModulePath, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"));
  const socket = net.connect(cluster.gatewayPort, "127.0.0.1");
  socket[IS_CONTROL ? "write" : "end"](
    "GET /v1/query/dev/counter/get_count HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n",
  );
  const response = Buffer.concat(await socket.toArray()).toString();
  return response.startsWith("HTTP/1.1 200") ? [] : [`the response has ${response.length} bytes`];
});
