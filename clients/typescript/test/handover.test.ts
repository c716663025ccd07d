/** A client with old cluster keys, against a real `ssc dev` whose group changes its key. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import * as ssc from "ssc-client";

import { CounterCalls } from "./bindings/counter.js";
import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT, startProxy } from "./harness.js";

const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=4");
after(() => cluster.stopCluster());

test("the client follows several handovers, and then refuses the old key", async (context) => {
  const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
  await cluster.runCommand("deploy", "dev/counter", `${ROOT}/examples/modules/counter.wasm`);
  const counter = new CounterCalls("dev/counter");
  let [firstResponse, isReplaying]: [Uint8Array | undefined, boolean] = [undefined, false];
  const proxy = await startProxy(context, cluster.ready.gateway, async (relayRequest) => {
    const response = isReplaying ? firstResponse! : await relayRequest();
    [firstResponse, isReplaying] = [firstResponse ?? response, false];
    return new Response(Buffer.from(response));
  });
  const errors: Error[] = [];
  const client = new ssc.Client({
    clusterKeys,
    gateways: [proxy],
    signer,
    onAttemptError: (error) => errors.push(error),
  });
  const request = await client.prepareUpdate(counter.add(1n));
  await client.submit(request);

  for (let count = 0; count < 3; count++) await cluster.runCommand("registry", "rotate-key", "0");
  const counts = await Promise.all([1, 2, 3].map(() => client.update(counter.add(1n))));
  assert.deepEqual(counts.sort(), [2n, 3n, 4n]);
  assert.deepEqual([clusterKeys.groups[0]!.epoch, (await cluster.exportKeys()).groups[0]!.epoch], [0, 3]);

  [errors.length, isReplaying] = [0, true];
  assert.equal((await client.submit(request)).kind, "replied");
  assert.deepEqual(errors, [new ssc.EpochError(0, 3)]);
});

test("a subscription delivers every event across handovers", async () => {
  const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
  await cluster.runCommand("deploy", "dev/events", `${ROOT}/examples/modules/test-service.wasm`);
  const createClient = () => new ssc.Client({ clusterKeys, gateways: [cluster.ready.gateway], signer });
  const [subscription, writer] = [await createClient().subscribe("dev/events", ssc.codec.text), createClient()];
  const [expected, actual] = [["a", "b", "c"], [] as string[]];
  for (const text of expected) {
    await writer.update(new TestServiceCalls("dev/events").emitEvents(text, 1, 1));
    await cluster.runCommand("registry", "rotate-key", "0");
  }
  for await (const { value } of subscription) if (actual.push(value) === expected.length) break;
  assert.deepEqual(actual, expected);
});
