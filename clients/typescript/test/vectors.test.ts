/** Checks the bytes against the Rust client, which writes `vectors.jsonl`. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import * as ssc from "ssc-client";

import { joinBytes } from "../src/bytes.js";
import { applyHandovers } from "../src/handover.js";
import { ActionKind, type Authentication, encodeCall, encodeSubscription, prepareRequest } from "../src/request.js";
import { decodeGrant, verifyEvents } from "../src/subscription.js";
import { ROOT } from "./harness.js";

interface Vector {
  vector: string;
  body: string;
  id: string;
  group: number;
  key: string;
  epoch: number;
  outcome: object;
}

const lines = readFileSync(`${ROOT}/clients/typescript/test/vectors.jsonl`, "utf8").trim().split("\n");
const vectors = lines.map((line) => JSON.parse(line) as Vector);
const findVector = (name: string) => vectors.find(({ vector }) => vector === name)!;
const fillBytes = (length: number, byte: number) => new Uint8Array(length).fill(byte);

const EXPIRY_MS = 1_800_000_030_000;
const { key, epoch } = findVector("group");
const keys: ssc.ClusterKeys = {
  cluster: "11".repeat(16),
  max_request_lifetime_ms: 300_000,
  groups: Array.from({ length: 256 }, (_, index) => ({ first_slot: 256 * index, epoch, key })),
};
const signer = await ssc.SigningKey.fromSeed(fillBytes(32, 0x22));
const group = await ssc.routeService(keys, "dev/counter");
const encodeAdd = (kind: number) => encodeCall(kind, "dev/counter", "add", ssc.encodeCbor([5]));
const prepareAction = (sender: ssc.Signer | undefined, action: Uint8Array) =>
  prepareRequest(keys, group, sender && { signer: sender }, action, EXPIRY_MS, fillBytes(16, 0x44));
const update = await prepareAction(signer, encodeAdd(ActionKind.Update));

test("requests have the bytes of the Rust client", async () => {
  const device = await ssc.SigningKey.fromSeed(fillBytes(32, 0x55));
  const terms = { device: device.publicKey, scope: "dev", expiryMs: EXPIRY_MS - 1, isReadOnly: true };
  const [delegation, idempotencyKey] = [await ssc.signDelegation(keys, signer, terms), "order é"];
  assert.deepEqual(delegation, JSON.parse(findVector("delegation").body));
  const prepareWith = (authentication: Authentication) =>
    prepareRequest(keys, group, authentication, encodeAdd(ActionKind.Update), EXPIRY_MS, fillBytes(16, 0x44));
  const encodeSubscribe = (startIndex?: number) => encodeSubscription("dev/counter", ssc.encodeCbor([]), startIndex);
  for (const [vector, { group, id, body }] of Object.entries({
    update,
    keyed_update: await prepareWith({ signer, idempotencyKey }),
    delegated_update: await prepareWith({ signer: device, delegation }),
    delegated_keyed_update: await prepareWith({ signer: device, delegation, idempotencyKey }),
    public_subscription: await prepareAction(undefined, encodeSubscribe()),
    subscription: await prepareAction(signer, encodeSubscribe(300)),
    public_query: await prepareAction(undefined, encodeAdd(ActionKind.Query)),
    lookup: await prepareAction(signer, joinBytes([[ActionKind.Lookup], update.reference])),
  })) {
    assert.deepEqual({ vector, group, id: ssc.encodeHex(id), body: ssc.encodeHex(body) }, findVector(vector));
  }
});

test("every outcome verifies, at every leaf of trees with 1 to 6 leaves", async () => {
  const responses = vectors.filter(({ vector }) => vector === "response");
  assert.ok(responses.length >= 22);
  for (const { body, outcome } of responses) {
    const certified = await ssc.verifyResponse(keys, update, ssc.decodeHex(body));
    const actual = certified.kind === "replied" ? { ...certified, value: ssc.encodeHex(certified.value) } : certified;
    assert.deepEqual(actual, { ...outcome, group, height: 2 ** 40, timeMs: EXPIRY_MS });
  }
});

test("no change of a response yields another outcome", async () => {
  const response = ssc.decodeHex(vectors.filter(({ vector }) => vector === "response")[12]!.body);
  const expected = await ssc.verifyResponse(keys, update, response);
  const assertRefused = (promise: Promise<unknown>) => assert.rejects(promise, ssc.VerificationError);
  for (const [index, byte] of response.entries()) {
    await assertRefused(ssc.verifyResponse(keys, update, response.subarray(0, index)));
    for (const mask of [0x01, 0x02, 0x80]) {
      // The tag and the leaf count are not signed, and do not change the outcome.
      await ssc.verifyResponse(keys, update, response.with(index, byte ^ mask)).then(
        (actual) => assert.deepEqual(actual, expected),
        (error) => assert.ok(error instanceof ssc.VerificationError),
      );
    }
  }
  await assertRefused(ssc.verifyResponse(keys, update, joinBytes([response, [0]])));
  await assertRefused(ssc.verifyResponse(keys, { ...update, nonce: fillBytes(16, 0) }, response));
  await assertRefused(ssc.verifyResponse(keys, { ...update, id: fillBytes(32, 0) }, response));
  await assertRefused(ssc.verifyResponse(keys, { ...update, group: 0 }, response));
  await assertRefused(ssc.verifyResponse({ ...keys, cluster: "12".repeat(16) }, update, response));
  const otherKey = ssc.encodeHex((await ssc.SigningKey.generateKey()).publicKey);
  const groups = keys.groups.map((group) => ({ ...group, key: otherKey }));
  await assertRefused(ssc.verifyResponse({ ...keys, groups }, update, response));
});

test("a chain of handovers leads to the current key, and no change of it to another", async () => {
  const handovers = findVector("handovers");
  const chain = ssc.decodeHex(handovers.body);
  const followChain = async (chain: Uint8Array) => {
    const first = { first_slot: 256 * group, epoch: handovers.epoch, key: handovers.key };
    const oldKeys = { ...keys, groups: keys.groups.with(group, first) };
    await Promise.all([applyHandovers(oldKeys, group, chain), applyHandovers(oldKeys, group, chain)]);
    return oldKeys;
  };
  assert.deepEqual(await followChain(chain), keys);
  for (const [index, byte] of chain.entries()) {
    const result = await followChain(chain.with(index, byte ^ 1)).catch((error: unknown) => error);
    // A certificate that names an earlier epoch is skipped.
    if (!(result instanceof ssc.VerificationError)) assert.ok((result as ssc.ClusterKeys).groups[group]!.epoch < epoch);
  }
});

test("grants and events have the bytes of the Rust client, and no change of a batch verifies", async () => {
  const events = [5, 6].map((value) => ({ timeMs: EXPIRY_MS, value: Uint8Array.of(value) }));
  const batch = { serviceId: 7, revocationCount: 8, firstIndex: 300, events };
  assert.deepEqual(decodeGrant(ssc.decodeHex(findVector("grant").body)), { leaseEndMs: EXPIRY_MS, backlog: batch });
  const frame = ssc.decodeHex(findVector("events").body);
  assert.deepEqual(await verifyEvents(keys, group, "dev/counter", frame), batch);
  await assert.rejects(verifyEvents(keys, group, "dev/other", frame), ssc.VerificationError);
  await assert.rejects(verifyEvents(keys, 0, "dev/counter", frame), ssc.VerificationError);
  for (const [index, byte] of frame.entries()) {
    // The leaf count is not signed, and does not change the batch.
    await verifyEvents(keys, group, "dev/counter", frame.with(index, byte ^ 1)).then(
      (actual) => assert.deepEqual(actual, batch),
      (error) => assert.ok(error instanceof ssc.VerificationError),
    );
  }
});

test("CBOR has the bytes of the Rust client", () => {
  const integers = [23n, 24n, 256n, 65536n, 2n ** 32n, -25n, 2n ** 64n - 1n, -(2n ** 64n) - 1n];
  const map = new Map<string, unknown>([
    ["b", []],
    ["a", new Map([[1n, false]])],
  ]);
  const value = [...integers, 0.5, null, true, "é", Uint8Array.of(0, 255), map];
  assert.equal(ssc.encodeHex(ssc.encodeCbor(value)), findVector("cbor").body);
  assert.deepEqual(ssc.decodeCbor(ssc.decodeHex(findVector("cbor").body)), value);
  assert.deepEqual(ssc.decodeCbor(ssc.decodeHex("9ff93e00fa3fc00000bf0102ffff")), [1.5, 1.5, new Map([[1n, 2n]])]);
});

test("integers have their shortest form at every boundary", () => {
  for (let bitCount = 0n; bitCount <= 130n; bitCount++) {
    for (const value of [-2n, -1n, 0n, 1n].flatMap((offset) => [2n ** bitCount + offset, -(2n ** bitCount) + offset])) {
      const [encoded, magnitude] = [ssc.encodeCbor([value]), value < 0n ? -1n - value : value];
      assert.deepEqual(ssc.decodeCbor(encoded), [value]);
      const sizeIndex = [24n, 2n ** 8n, 2n ** 16n, 2n ** 32n, 2n ** 64n].findIndex((limit) => magnitude < limit);
      if (sizeIndex >= 0) assert.equal(encoded.length, [2, 3, 4, 6, 10][sizeIndex], String(value));
    }
  }
});

test("an item without a JavaScript form keeps its bytes and its neighbours, and has no declared type", () => {
  const deepItems = ["d87a".repeat(200) + "f6", "81".repeat(9999) + "00"];
  for (const hex of ["61ff", "c101", "c201", "c19f01bf0102ff80ff", "a201020103", ...deepItems]) {
    const bytes = ssc.decodeHex(`8301${hex}02`);
    const items = ssc.codec.defineArray(ssc.codec.any).decode(ssc.decodeCbor(bytes));
    assert.deepEqual([items.length, items[0], items[2]], [3, 1n, 2n]);
    if (!hex.startsWith("d87a")) assert.deepEqual(ssc.encodeCbor(ssc.codec.any.encode(items)), bytes);
    for (const codec of [ssc.codec.text, ssc.codec.u8, ssc.codec.defineMap(ssc.codec.u8, ssc.codec.u8)]) {
      assert.throws(() => codec.decode(items[1] ?? null), ssc.DecodeError, hex);
    }
  }
});

test("a tail call keeps its value if the reply of the callee has another type", () => {
  const { u8, bool, text, defineEnum, defineResult, defineTailCall } = ssc.codec;
  const codec = defineTailCall(u8, defineResult(bool, defineEnum({ InvalidReply: text })));
  const decodeReply = (reply: unknown) => codec.decode(ssc.decodeCbor(ssc.encodeCbor([7, { Ok: reply }])));
  assert.deepEqual(decodeReply(true), [7, { Ok: true }]);
  assert.deepEqual(decodeReply(0), [7, { Err: { InvalidReply: "expected a boolean, found BigInt 0" } }]);
});

test("malformed CBOR and values of another type are errors", () => {
  for (const hex of [
    "",
    "8201",
    "0101",
    "61",
    "ff",
    "c1",
    "c1bf01ff",
    "9bffffffffffffffff",
    "5bffffffffffffffff",
    "81".repeat(9999),
  ]) {
    assert.throws(() => ssc.decodeCbor(ssc.decodeHex(hex)), ssc.DecodeError, hex);
  }
  const { u8, u32, u64, publicKey, defineResult } = ssc.codec;
  assert.throws(() => ssc.encodeCbor(new Date()), TypeError);
  assert.throws(() => u64.encode(-1n), TypeError);
  assert.throws(() => u32.encode(1.5), TypeError);
  assert.throws(() => publicKey.encode(fillBytes(31, 0)), TypeError);
  assert.throws(() => u8.decode(256n), ssc.DecodeError);
  assert.throws(() => defineResult(u8, u8).decode(new Map([["constructor", 1n]])), ssc.DecodeError);
});
