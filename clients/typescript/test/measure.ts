/**
 * Times updates and reads through the client and the gateway of a new `ssc dev`, with small and large values.
 *
 * usage: SSC=BINARY node dist/test/measure.js
 */

import * as ssc from "ssc-client";

import { type Sample, TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT } from "./harness.js";

const SERVICE = "dev/measure";
const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=4");
const { gateway } = cluster.ready;
const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
const client = new ssc.Client({ clusterKeys, gateways: [gateway], signer });
const terms = { device: signer.publicKey, scope: "dev", expiryMs: Date.now() + 3_600_000 };
const delegation = await ssc.signDelegation(clusterKeys, await cluster.loadDeveloperKey(), terms);
const device = new ssc.Client({ clusterKeys, gateways: [gateway], signer, delegation });
await cluster.runCommand("deploy", SERVICE, `${ROOT}/examples/modules/test-service.wasm`);
const calls = new TestServiceCalls(SERVICE);

async function measureMedian(name: string, count: number, runOperation: () => Promise<unknown>): Promise<void> {
  const durationsMs = [];
  for (let index = 0; index < count; index++) {
    const startMs = performance.now();
    await runOperation();
    durationsMs.push(performance.now() - startMs);
  }
  console.log(`${name.padEnd(44)} ${durationsMs.sort((left, right) => left - right)[count >> 1]!.toFixed(1)} ms`);
}

async function postJson(method: string, body: string): Promise<void> {
  const response = await fetch(`${gateway}/v1/query/${SERVICE}/${method}`, { method: "POST", body });
  if (!(await response.text()).startsWith(`{"outcome":"replied"`)) throw new Error(`status ${response.status}`);
}

const empty: Sample = {
  unsigned: 0n,
  signed: 0n,
  wide: 0n,
  float: 0.5,
  text: "",
  bytes: new Uint8Array(),
  by_number: new Map(),
};
const encodeJson = ({ bytes, by_number }: Sample) =>
  JSON.stringify([
    {
      ...empty,
      unsigned: 0,
      signed: 0,
      wide: 0,
      bytes: { $bytes: ssc.encodeHex(bytes) },
      by_number: { $map: [...by_number] },
    },
  ]);
const numbers = Array.from({ length: 100_000 }, (_, index) => 1000 * index);
try {
  for (const [size, count, sample] of [
    ["100 B", 200, { ...empty, bytes: new Uint8Array(100) }],
    ["1 MB", 15, { ...empty, bytes: new Uint8Array(1_000_000) }],
    ["5,000 map entries", 30, { ...empty, by_number: new Map(numbers.slice(0, 5000).map((key) => [key, null])) }],
  ] as const) {
    const json = encodeJson(sample);
    await measureMedian(`echo of ${size}, anonymous`, count, () =>
      client.query(calls.echo(sample), { isAnonymous: true }),
    );
    await measureMedian(`echo of ${size}, signed`, count, () => client.query(calls.echo(sample)));
    await measureMedian(`echo of ${size}, JSON without verification`, count, () => postJson("echo", json));
    if (sample.bytes.length === 0) continue;
    const call = calls.replaceBlob(sample.bytes);
    await measureMedian(`update with ${size}`, count, () => client.update(call));
    const runKeyedUpdate = () => device.update(call, { idempotencyKey: crypto.randomUUID() });
    await measureMedian(`update with ${size}, device and key`, count, runKeyedUpdate);
  }
  const encoded = ssc.encodeCbor(numbers);
  await measureMedian("encoding 100,000 integers", 9, () => Promise.resolve(ssc.encodeCbor(numbers)));
  await measureMedian("decoding 100,000 integers", 9, () => Promise.resolve(ssc.decodeCbor(encoded)));
  const runQueries = () => Promise.all(Array.from({ length: 100 }, () => client.query(calls.getLineCount())));
  await measureMedian("100 concurrent signed reads", 15, runQueries);
} finally {
  await cluster.stopCluster();
}
