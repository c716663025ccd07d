/** Delegations, idempotency keys and wrong clocks against a real `ssc dev`. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";

import * as ssc from "ssc-client";

import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT, startProxy } from "./harness.js";

const HOUR_MS = 3_600_000;
const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
after(() => cluster.stopCluster());
await cluster.runCommand("deploy", "dev/bank", `${ROOT}/examples/modules/test-service.wasm`);
const [clusterKeys, account, { gateway }] = [
  await cluster.exportKeys(),
  await cluster.loadDeveloperKey(),
  cluster.ready,
];
const bank = new TestServiceCalls("dev/bank");
const createClient = (options: Partial<ssc.ClientOptions> = {}) =>
  new ssc.Client({ clusterKeys, gateways: [gateway], signer: account, ...options });
const countLines = async (text: string) =>
  (await createClient().query(bank.listLines())).filter((line) => line === text).length;

async function createDevice(terms: Partial<ssc.DelegationTerms> = {}) {
  const signer = await ssc.SigningKey.generateKey();
  const defaultTerms = { device: signer.publicKey, scope: "dev", expiryMs: Date.now() + HOUR_MS };
  return { signer, delegation: await ssc.signDelegation(clusterKeys, account, { ...defaultTerms, ...terms }) };
}

test("a device acts as its account within the terms", async () => {
  const signer = await ssc.SigningKey.generateKey();
  const device = ssc.encodeHex(signer.publicKey);
  await cluster.runCommand("key", "delegate", cluster.ready.key, device, "--scope=dev/bank", "--output=device.json");
  const delegation = JSON.parse(await readFile(`${cluster.directory}/device.json`, "utf8")) as ssc.Delegation;
  const client = createClient({ signer, delegation });
  assert.deepEqual((await client.query(bank.getContext())).caller, { User: account.publicKey });
  assert.deepEqual(await client.query(bank.getDevice()), signer.publicKey);
  (await client.subscribe("dev/bank", ssc.codec.text)).close();

  const call = bank.append("denied");
  await assert.rejects(client.query(new TestServiceCalls("dev/other").getContext()), /does not contain/);
  await assert.rejects(createClient(await createDevice({ isReadOnly: true })).update(call), /read-only/);
  await assert.rejects(createClient(await createDevice({ expiryMs: 1 })).update(call), ssc.DelegationExpiredError);
  await assert.rejects(createClient({ signer, delegation: { ...delegation, scope: "dev" } }).update(call), /signature/);
  assert.throws(() => createClient({ delegation }), /needs the signer of the device/);
  assert.equal(await countLines("denied"), 0);
});

test("a payment whose reply is lost runs once, whichever device retries it", async (context) => {
  const proxy = await startProxy(context, gateway, (relayRequest) => {
    void relayRequest().catch(() => {});
    return Promise.resolve(new Response("lost", { status: 400 }));
  });
  const [call, options] = [bank.appendAfterSleep("paid", 500n), { idempotencyKey: "order 1" }];
  const phone = createClient({ ...(await createDevice()), gateways: [proxy] });
  await assert.rejects(phone.update(call, options), ssc.UnknownOutcomeError);
  const laptop = createClient(await createDevice());
  const replies = [await laptop.update(call, options), await createClient().update(call, options)];
  assert.deepEqual([replies[1], await countLines("paid")], [replies[0], 1]);
  const reuse = { name: "IdempotencyKeyReusedError", message: /that update has run/ };
  await assert.rejects(laptop.update(bank.appendAfterSleep("more", 500n), options), reuse);
  await assert.rejects(laptop.update(call, { idempotencyKey: "" }), RangeError);
});

test("a revoked device gets an OutcomeWithheldError for its retry, and a rejection for anything new", async () => {
  const [device, call, options] = [await createDevice(), bank.append("revoked"), { idempotencyKey: "withheld" }];
  const phone = createClient(device);
  assert.equal(await phone.update(call, options), await phone.update(call, options));
  await createClient().update(bank.setLostDevices([device.signer.publicKey]));
  await assert.rejects(phone.update(call, options), ssc.OutcomeWithheldError);
  const refusal = { name: "RejectedError", reason: "NotAuthorized", message: /a lost device/ };
  await assert.rejects(phone.update(call, { idempotencyKey: "new" }), refusal);
  await assert.rejects(phone.query(bank.listLines()), refusal);
  await assert.rejects(phone.subscribe("dev/bank", ssc.codec.u32), refusal);
  assert.equal(await countLines("revoked"), 1);
});

test("an expired retry is an unknown outcome, and corrects a clock that is behind", async (context) => {
  const [call, options] = [bank.append("late"), { idempotencyKey: "late" }];
  const expected = await createClient().update(call, options);
  await assert.rejects(createClient({ requestLifetimeMs: -30_000 }).update(call, options), /RetryExpired/);
  const readClock = Date.now.bind(Date);
  context.mock.method(Date, "now", () => readClock() - 120_000);
  assert.equal(await createClient().update(call, options), expected);
});

test("a client with a wrong clock recovers or reports the time of the group", async (context) => {
  const readClock = Date.now.bind(Date);
  let offsetMs = -120_000;
  context.mock.method(Date, "now", () => readClock() + offsetMs);
  await createClient().update(bank.append("skew"));
  for (offsetMs of [HOUR_MS, -HOUR_MS]) {
    await createClient().update(bank.append("skew"), { idempotencyKey: String(offsetMs) });
    const client = createClient();
    const error = await client.update(bank.append("skew")).catch((error: unknown) => error);
    assert.ok(error instanceof ssc.ClockSkewError, String(error));
    assert.equal(Math.round((error.localTimeMs - error.groupTimeMs) / offsetMs), 1);
    let request: ssc.PreparedRequest | undefined;
    await client.update(bank.append("skew"), { onPrepared: (prepared) => void (request = prepared) });
    assert.equal((await createClient().lookup(request!)).kind, "replied");
  }
  // The rejection of the second request frees the key, and the first one can still run in an hour.
  offsetMs = HOUR_MS;
  const missing = ssc.buildCall("update", "dev/bank", "missing");
  await assert.rejects(createClient().update(missing, { idempotencyKey: "free" }), ssc.ClockSkewError);
  offsetMs = 48 * HOUR_MS;
  await assert.rejects(createClient().update(bank.append("skew"), { idempotencyKey: "late" }), ssc.ClockSkewError);
  assert.equal(await countLines("skew"), 5);
});

test("a correction does not outlast the error of the clock", async (context) => {
  const readClock = Date.now.bind(Date);
  let offsetMs = -48 * HOUR_MS;
  context.mock.method(Date, "now", () => readClock() + offsetMs);
  const client = createClient();
  await client.update(bank.append("step"), { idempotencyKey: "step" });
  offsetMs = 0;
  await client.update(bank.append("step"));
  assert.equal(await countLines("step"), 2);
});

test("an idempotency key that is no Unicode string is refused, and nothing is sent", async () => {
  const [client, call] = [createClient(), ssc.buildCall("update", "dev/bank", "record_caller")];
  const onPrepared = () => assert.fail("the request was signed");
  for (const idempotencyKey of [null, 1, {}, ["a"], Promise.resolve("a"), "tip \ud83c", "\udf89"] as string[]) {
    await assert.rejects(client.update(call, { idempotencyKey, onPrepared }), /^TypeError: the idempotency key/);
    await assert.rejects(client.prepareUpdate(call, idempotencyKey), TypeError);
  }
  await client.update(call, { idempotencyKey: "tip \ud83c\udf89" });
});

test("a malformed delegation is a RangeError, because a DecodeError means that the update ran", async () => {
  const { signer, delegation } = await createDevice();
  for (const field of ["account", "signature"] as const) {
    const client = createClient({ signer, delegation: { ...delegation, [field]: delegation[field].slice(1) } });
    const expected = { name: "RangeError", message: new RegExp(`^invalid ${field} in the delegation`) };
    await assert.rejects(client.update(ssc.buildCall("update", "dev/bank", "record_caller")), expected);
  }
});
