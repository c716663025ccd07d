// G17: behind a trusted proxy, each client address has its own rate. 40 addresses send one request each, with a limit of 5 per second.
// Trigger: the proxy writes `IP:PORT` into X-Forwarded-For. With --control, it writes `IP`.

import { Cluster, IS_CONTROL, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 1);
  const { url } = await cluster.startGateway({ options: ["--trusted-proxy", "127.0.0.1", "--rate-limit", 5] });
  let refusedCount = 0;
  for (let index = 1; index <= 40; index++) {
    const response = await fetch(`${url}/v1/cluster`, {
      headers: { "X-Forwarded-For": `192.0.2.${index}${IS_CONTROL ? "" : ":50123"}` },
    });
    await response.text();
    refusedCount += Number(response.status === 429);
  }
  return refusedCount > 0 ? [`${refusedCount} of 40 addresses got status 429 for their first request`] : [];
});
