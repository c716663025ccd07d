// G10, G18: a gateway keeps no state that a client needs. Two gateways are behind one round-robin load balancer, and the group's key
// is rotated. Trigger: a TypeScript client uses the load balancer. With --control, it has the URLs of both gateways.

import http from "node:http";
import { Cluster, IS_CONTROL, allocatePort, getModulePath, importTypeScriptClient, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 4);
  const [clusterKeys, clusterFile] = [await cluster.exportKeys(), cluster.copyClusterFile("gateway")];
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"));
  await cluster.requireCommand("registry", "rotate-key", 0);
  const gateways = [await cluster.startGateway({ clusterFile }), await cluster.startGateway({ clusterFile })];
  const balancerPort = allocatePort();
  let requestCount = 0;
  http
    .createServer((request, response) => {
      const target = {
        host: "127.0.0.1",
        port: gateways[requestCount++ % 2].port,
        path: request.url,
        method: request.method,
        headers: request.headers,
      };
      request.pipe(
        http.request(target, (upstream) => upstream.pipe(response.writeHead(upstream.statusCode, upstream.headers))),
      );
    })
    .listen(balancerPort, "127.0.0.1");
  const urls = IS_CONTROL ? gateways.map(({ url }) => url) : [`http://127.0.0.1:${balancerPort}`];
  const client = new ssc.Client({ clusterKeys, gateways: urls, timeoutMs: 15_000 });
  const result = await client.query(ssc.buildCall("query", "dev/counter", "get_count")).catch((error) => error);
  return result === 0n ? [] : [`after ${requestCount} HTTP requests: ${result}`];
});
