/**
 * Prints the CPU time of this process per request, on all its threads, against a new `ssc dev`.
 *
 * usage: SSC=BINARY node dist/test/measure_cpu.js
 */

import * as ssc from "ssc-client";

import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT } from "./harness.js";

const SERVICE = "dev/measure";
const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
const { gateway } = cluster.ready;
const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
const client = new ssc.Client({ clusterKeys, gateways: [gateway], signer });
await cluster.runCommand("deploy", SERVICE, `${ROOT}/examples/modules/test-service.wasm`);
const calls = new TestServiceCalls(SERVICE);

async function measureCpuMs(count: number, concurrency: number, runOperation: () => Promise<unknown>): Promise<number> {
  const start = process.cpuUsage();
  const runOperations = async () => {
    for (let index = 0; index < count / concurrency; index++) await runOperation();
  };
  await Promise.all(Array.from({ length: concurrency }, runOperations));
  const { user, system } = process.cpuUsage(start);
  return (user + system) / 1000 / count;
}

const queryUrl = `${gateway}/v1/query/${SERVICE}/get_line_count`;
try {
  for (const [name, runOperation] of Object.entries({
    "fetch alone": async () => (await fetch(queryUrl, { method: "POST", body: "[]" })).arrayBuffer(),
    "anonymous read": () => client.query(calls.getLineCount(), { isAnonymous: true }),
    "signed read": () => client.query(calls.getLineCount()),
    update: () => client.update(calls.replaceBlob(new Uint8Array(100))),
  })) {
    await measureCpuMs(3200, 64, runOperation);
    const [concurrentMs, serialMs] = [
      await measureCpuMs(6400, 64, runOperation),
      await measureCpuMs(500, 1, runOperation),
    ];
    console.log(`${name.padEnd(16)} ${concurrentMs.toFixed(2)} ms with 64 at once, ${serialMs.toFixed(2)} ms alone`);
  }
} finally {
  await cluster.stopCluster();
}
