/** Subscriptions against a real `ssc dev`, directly and through faulty gateways. */

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { after, test } from "node:test";
import { setTimeout as delay } from "node:timers/promises";

import * as ssc from "ssc-client";

import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, type FrameHandler, ROOT, collectGarbage, startEventProxy } from "./harness.js";

const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=4");
after(() => cluster.stopCluster());
const [clusterKeys, signer] = [await cluster.exportKeys(), await ssc.SigningKey.generateKey()];
const { gateway } = cluster.ready;
const client = new ssc.Client({ clusterKeys, gateways: [gateway], signer });
const TEXT = ssc.codec.text;

async function deployService(name: string) {
  await cluster.runCommand("deploy", name, `${ROOT}/examples/modules/test-service.wasm`);
  const calls = new TestServiceCalls(name);
  return { calls, emitText: (text: string) => client.update(calls.emitEvents(text, 1, 1)) };
}

async function collectValues(subscription: ssc.Subscription<string>, count: number): Promise<string[]> {
  const values: string[] = [];
  for await (const { value } of subscription) if (values.push(value) === count) break;
  return values;
}

test("a subscription resumes from an index, pages through its backlog, and reports a gap", async () => {
  const { calls, emitText } = await deployService("dev/resume");
  await client.update(calls.emitEvents("x", 10_000, 60));
  const subscription = await client.subscribe("dev/resume", TEXT, { startIndex: 1 });
  await emitText("live");
  assert.deepEqual((await collectValues(subscription, 60)).slice(-2), ["x".repeat(10_000), "live"]);
  assert.equal(subscription.nextIndex, 61);

  const gap = { name: "EventGapError", expectedIndex: 99, nextIndex: 61 };
  await assert.rejects(client.subscribe("dev/resume", TEXT, { startIndex: 99 }), gap);
  const gaps: ssc.EventGapError[] = [];
  const options = { startIndex: 60, serviceId: 2 ** 40, onGap: (gap: ssc.EventGapError) => void gaps.push(gap) };
  const restarted = await client.subscribe("dev/resume", TEXT, options);
  assert.deepEqual([restarted.nextIndex, gaps.map((gap) => gap.isNewService)], [0, [true]]);
  restarted.close();
});

test("a subscription whose index is after the cut of a restored backup reports a gap", async (context) => {
  const { calls, emitText } = await deployService("dev/restored");
  await emitText("kept");
  const { backup } = await cluster.runCommand<{ backup: string }>("backup", "create", "--store=store");
  await emitText("lost");
  const previous = await client.subscribe("dev/restored", TEXT);
  previous.close();
  await cluster.runCommand(
    "backup",
    "restore",
    backup,
    "--store=store",
    `--source=${cluster.ready.cluster}`,
    "--local=new",
  );
  const restored = await Cluster.startCluster("dev", `--data-dir=${cluster.directory}/new`);
  context.after(() => restored.stopCluster());
  const newClient = new ssc.Client({
    clusterKeys: await restored.exportKeys(),
    gateways: [restored.ready.gateway],
    signer,
  });
  await newClient.update(calls.emitEvents("new", 1, 2));
  const options = { startIndex: previous.nextIndex, serviceId: previous.serviceId };
  await assert.rejects(newClient.subscribe("dev/restored", TEXT, options), { name: "EventGapError", nextIndex: 0 });
  const gap = { name: "EventGapError", nextIndex: 0, isNewService: true, message: /pass its service ID/ };
  await assert.rejects(newClient.subscribe("dev/restored", TEXT, { startIndex: 2 }), gap);
  await assert.rejects(newClient.subscribe("dev/restored", TEXT, { startIndex: 1 }), gap);
  const subscription = await newClient.subscribe("dev/restored", TEXT, { ...options, onGap: () => {} });
  const resumed = await newClient.subscribe("dev/restored", TEXT, { startIndex: 1, serviceId: subscription.serviceId });
  assert.deepEqual(await collectValues(resumed, 2), ["new", "new"]);
  await newClient.update(calls.emitEvents("live", 1, 1));
  assert.deepEqual(await collectValues(subscription, 4), ["kept", "new", "new", "live"]);
});

test("closed subscriptions leave no listener on a shared signal", async () => {
  await deployService("dev/shared");
  const { signal } = new AbortController();
  const subscriptions = await Promise.all([0, 1, 2].map(() => client.subscribe("dev/shared", TEXT, { signal })));
  await collectGarbage();
  subscriptions.forEach((subscription) => subscription.close());
  assert.deepEqual(getEventListeners(signal, "abort"), []);
});

test("the service decides who subscribes, and a revocation ends the subscription", async () => {
  const { calls } = await deployService("dev/private");
  const [revoked, kept] = [
    await client.subscribe("dev/private", TEXT, { isAnonymous: true }),
    await client.subscribe("dev/private", TEXT),
  ];
  await client.update(calls.denySubscribers(["Anonymous"], "secret"));
  const denial = { name: "RejectedError", reason: "NotAuthorized" };
  await assert.rejects(collectValues(revoked, 1), denial);
  await assert.rejects(client.subscribe("dev/private", TEXT, { isAnonymous: true, startIndex: 0 }), denial);
  assert.deepEqual(await collectValues(kept, 1), ["secret"]);
});

test("a replacement and a deletion end the leases of a service", async () => {
  await deployService("dev/replaced");
  await cluster.runCommand("service", "export", "dev/replaced", "replaced.state");
  // A subscription closes before its lease could end by itself, which takes at least 45 s.
  const openSubscription = () => client.subscribe("dev/replaced", TEXT, { signal: AbortSignal.timeout(40_000) });
  const replaced = await openSubscription();
  await cluster.runCommand("service", "import", "dev/replaced", "replaced.state", "--replace");
  await assert.rejects(collectValues(replaced, 1), { name: "EventGapError", isNewService: true });
  const deleted = await openSubscription();
  await cluster.runCommand("delete", "dev/replaced");
  await assert.rejects(collectValues(deleted, 1), { name: "RejectedError", reason: "NoSuchService" });
});

let firstGrant: Buffer | undefined;
const faults: Record<string, [FrameHandler, string]> = {
  alters: [
    (frame, index) => [index === 2 ? frame.fill("X", frame.indexOf("second"), frame.indexOf("second") + 1) : frame],
    "VerificationError",
  ],
  omits: [(frame, index) => (index === 2 ? [] : [frame]), "VerificationError"],
  repeats: [(frame, index) => (index === 1 ? [frame, frame] : [frame]), "VerificationError"],
  "replays the grant for": [
    (frame, index) => (index === 0 ? [(firstGrant ??= frame)] : undefined),
    "VerificationError",
  ],
  withholds: [(frame, index) => (index < 3 ? [frame] : delay(6000, undefined)), "EventsWithheldError"],
};
for (const [index, [fault, [handleFrame, expectedError]]] of Object.entries(faults).entries()) {
  test(`a gateway that ${fault} an event is detected, and no event is lost`, async (context) => {
    const [name, errors] = [`dev/fault${index}`, [] as [string, string][]];
    const [{ emitText }, proxy] = [await deployService(name), await startEventProxy(context, gateway, handleFrame)];
    const onAttemptError = (error: Error, source: string) => errors.push([error.name, source]);
    const subscriber = new ssc.Client({ clusterKeys, gateways: [proxy, gateway], onAttemptError });
    const texts = ["first", "second", "third"];
    const values = collectValues(await subscriber.subscribe(name, TEXT), texts.length);
    for (const text of texts) await emitText(text);
    assert.deepEqual(await values, texts);
    assert.deepEqual(errors, [[expectedError, proxy]]);
  });
}

test("the time in which a subscriber verifies its batches is no delay of the gateway", async (context) => {
  await deployService("dev/slow-device");
  const errors: Error[] = [];
  const subscriber = new ssc.Client({
    clusterKeys,
    gateways: [gateway],
    onAttemptError: (error) => errors.push(error),
  });
  const [subscription, texts] = [await subscriber.subscribe("dev/slow-device", TEXT), ["first", "second", "third"]];
  // A client of this process would verify the certificates of these blocks for the subscriber.
  for (const text of texts) await cluster.runCommand("call", "dev/slow-device", "emit_events", `["${text}",1,1]`);
  const verifySignature = crypto.subtle.verify.bind(crypto.subtle);
  context.mock.method(crypto.subtle, "verify", async (...parameters: Parameters<typeof verifySignature>) => {
    await delay(2000);
    return verifySignature(...parameters);
  });
  assert.deepEqual([await collectValues(subscription, texts.length), errors], [texts, []]);
});

test("a subscription follows the group to a new key without blaming the gateway", async () => {
  const [{ emitText }, errors] = [await deployService("dev/rotation"), [] as Error[]];
  const subscriber = new ssc.Client({
    clusterKeys,
    gateways: [gateway],
    onAttemptError: (error) => errors.push(error),
  });
  const values = collectValues(await subscriber.subscribe("dev/rotation", TEXT), 2);
  await emitText("before");
  await cluster.runCommand("registry", "rotate-key", "0");
  await emitText("after");
  assert.deepEqual(await values, ["before", "after"]);
  assert.deepEqual(
    errors.filter((error) => error instanceof ssc.VerificationError),
    [],
  );
});

test("every event arrives once and in order while the leader is killed", async () => {
  const { emitText } = await deployService("dev/leader");
  const texts = Array.from({ length: 40 }, (_, index) => String(index));
  const results = [];
  for (let index = 0; index < 12; index++) {
    results.push(collectValues(await client.subscribe("dev/leader", TEXT), texts.length));
    // The gateway moves to the next replica after 20 ms.
    await delay(25);
  }
  for (const text of texts) {
    if (text === "20") process.kill(await cluster.findLeader(0), "SIGKILL");
    await emitText(text);
  }
  for (const values of await Promise.all(results)) assert.deepEqual(values, texts);
});
