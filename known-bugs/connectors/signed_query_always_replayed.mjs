// G13, P4: a signed query of a healthy group gets its reply through a gateway. The gateway's link to the replicas has 16 Mbit/s,
// and the reply has 900 KB, so it takes about 0.45 s. Trigger: the query is signed. With --control, it is anonymous.

import { Cluster, IS_CONTROL, allocatePort, getModulePath, importTypeScriptClient, runCheck } from "./harness.mjs";
import { writeLinkedClusterFile } from "./slow_link.mjs";

const LINK_BYTES_PER_SECOND = Number(process.env.LINK_MBIT_PER_SECOND ?? 16) * 125_000;

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 4);
  await cluster.requireCommand("deploy", "dev/feed", getModulePath("test-service"));
  for (let index = 0; index < 9; index++)
    await cluster.requireCommand("call", "dev/feed", "append", `["${"a".repeat(100_000)}"]`);
  const gateway = await cluster.startGateway({
    clusterFile: writeLinkedClusterFile(cluster, allocatePort, LINK_BYTES_PER_SECOND),
  });
  let failedAttemptCount = 0;
  const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
  const client = new ssc.Client({
    clusterKeys,
    signer,
    gateways: [gateway.url],
    onAttemptError: () => failedAttemptCount++,
  });
  // The gateway estimates its attempt timeout from earlier replies.
  for (let index = 0; index < 5; index++) await client.query(ssc.buildCall("query", "dev/feed", "get_line_count"));
  const startMs = performance.now();
  const result = await client
    .query(ssc.buildCall("query", "dev/feed", "list_lines"), { isAnonymous: IS_CONTROL })
    .catch((error) => error);
  const summary = `after ${Math.round(performance.now() - startMs)} ms and ${failedAttemptCount} failed attempts`;
  console.log(summary);
  return Array.isArray(result) ? [] : [`${result}, ${summary}`];
});
