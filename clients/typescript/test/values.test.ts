/** Values of every serde type round-trip through the bindings, a call and storage. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { runInNewContext } from "node:vm";

import { reactive, readonly } from "@vue/reactivity";
import * as ssc from "ssc-client";

import { type Value, ValueCodec, ValueServiceCalls } from "./bindings/value-service.js";
import { Cluster, ROOT } from "./harness.js";

const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
after(() => cluster.stopCluster());
await cluster.runCommand("deploy", "dev/values", `${ROOT}/examples/modules/value-service.wasm`);
const service = new ValueServiceCalls("dev/values");
const client = new ssc.Client({
  clusterKeys: await cluster.exportKeys(),
  gateways: [cluster.ready.gateway],
  signer: await ssc.SigningKey.generateKey(),
});

let randomState = 1;

function chooseOne<const T>(...choices: T[]): T {
  randomState = (randomState * 48_271) % 2_147_483_647;
  return choices[randomState % choices.length] as T;
}

function generateValue(depth: number): Value {
  const some = new ssc.Some(null);
  const generateFloat = () => chooseOne(0, -0, 2, -1.5, 2 ** 70, NaN, Infinity, -Infinity);
  const generateText = () => chooseOne("", "\0", "\ufeffé🙂", "__proto__", "$some");
  const generateChild = () => (depth === 0 ? "UnitVariant" : generateValue(depth - 1));
  const buildTagged = (fields: Record<string, ssc.CborValue>) => ({ Buffered: new Map(Object.entries(fields)) });
  return chooseOne<() => Value>(
    () => ({ Bool: chooseOne(false, true) }),
    () => ({ Narrow: [255, 65_535, chooseOne(23, 24, 2 ** 32 - 1), -128, -257, chooseOne(-1, -(2 ** 31))] }),
    () => ({ Long: [chooseOne(0n, 2n ** 53n + 1n, 2n ** 64n - 1n), chooseOne(-(2n ** 53n), -(2n ** 63n))] }),
    () => ({ Wide: [chooseOne(1n, 2n ** 64n, 2n ** 128n - 1n), chooseOne(-(2n ** 64n), -(2n ** 127n))] }),
    () => ({ Float: [generateFloat(), generateFloat()] }),
    () => ({ Char: chooseOne("\0", "\u{10ffff}") }),
    () => ({ Text: generateText() }),
    () => ({ Bytes: new Uint8Array(chooseOne(0, 300)).fill(255) }),
    () => ({ Units: [chooseOne(null, some), chooseOne(null, some)] }),
    () => ({
      Options: [
        chooseOne<null | number | ssc.Some<null | typeof some>>(null, some, new ssc.Some(some), 1),
        chooseOne(null, some),
      ],
    }),
    () => ({ List: [generateChild(), generateChild(), generateChild()] }),
    () => ({ ByText: new Map([[generateText(), generateChild()]]) }),
    () => ({ ByTuple: new Map([null, some].map((option) => [[-1n, option], generateChild()])) }),
    () => ({ Record: { content: generateChild(), note: chooseOne(null, generateText()) } }),
    () => buildTagged({ kind: "Untagged", number: chooseOne<number | bigint>(2n, 256n, generateFloat()) }),
    () => buildTagged({ kind: "Flattened", content: "UnitVariant", note: some }),
  )();
}

test("generated values round-trip through a call and storage", async () => {
  for (let index = 0; index < 40; index++) {
    const value = { List: Array.from({ length: 20 }, () => generateValue(3)) };
    assert.deepEqual(await client.update(service.forwardValue("dev/values", value)), { Ok: value });
    assert.deepEqual(await client.query(service.getValue()), value);
  }
});

test("a value that would lose a part is refused", async () => {
  const misspelled = { Record: { content: "UnitVariant", nte: "x" } };
  for (const [value, message] of [
    [misspelled, /unknown field "nte"/],
    [{ Long: [1n, 2n, 3n] }, /expected 2 elements, found 3/],
    [{ Record: new Map([["content", "UnitVariant"]]) }, /expected an object, found Map/],
    [{ Options: { first: 1 } }, /expected an array, found Object/],
    [{ Text: "🙂".slice(1) }, /lone surrogate/],
  ] as const) {
    assert.throws(() => ssc.encodeCbor(ValueCodec.encode(value as unknown as Value)), { name: "TypeError", message });
  }
  const call = ssc.buildCall("update", "dev/values", "set_value", [misspelled]);
  await assert.rejects(client.update(call), { message: /unknown field `nte`/ });
  const [mapCodec, duplicateKeys] = [ssc.codec.defineMap(ssc.codec.u8, ssc.codec.u8), ssc.decodeHex("a201020103")];
  assert.throws(() => mapCodec.decode(ssc.decodeCbor(duplicateKeys)), ssc.DecodeError);
});

test("a 128-bit integer round-trips at the depth limit", () => {
  const value = Array.from({ length: 128 }).reduce<ssc.CborValue>((content) => [content], 2n ** 100n);
  assert.deepEqual(ssc.decodeCbor(ssc.encodeCbor(value)), value);
});

test("values of another realm or another copy of the package have the same encoding", async () => {
  const source = `({ List: [{ Bytes: Uint8Array.of(1) }, { ByText: new Map([["a", { Record: { content: "UnitVariant" } }]]) },
    { Buffered: new Map([["kind", "Untagged"], ["number", 2]]) }] })`;
  const foreignValue = runInNewContext(source) as Value;
  const localValue = structuredClone(foreignValue);
  assert.deepEqual(ssc.encodeCbor(foreignValue), ssc.encodeCbor(localValue));
  assert.deepEqual(ssc.encodeCbor(ValueCodec.encode(foreignValue)), ssc.encodeCbor(ValueCodec.encode(localValue)));
  assert.ok(ssc.codec.publicKey.encode(runInNewContext("new Uint8Array(32)") as Uint8Array));
  for (const unsupported of ["new Set([1])", "new Date()", "new Uint16Array(1)", "new (class { a = 1 })()"]) {
    assert.throws(() => ssc.encodeCbor(runInNewContext(unsupported)), /has no CBOR encoding/);
  }

  const copy = (await import(import.meta.resolve("../src/cbor.js?copy"))) as typeof ssc;
  const encodeWrappers = ({ Some, Float }: typeof ssc) => ssc.encodeCbor([new Some(null), new Float(1)]);
  assert.deepEqual(encodeWrappers(copy), encodeWrappers(ssc));
});

test("an error of another realm stays the cause of an unknown outcome", async () => {
  const [cause, controller] = [runInNewContext('new TypeError("stopped")') as Error, new AbortController()];
  controller.abort(cause);
  const query = client.query(service.getValue(), { signal: controller.signal });
  await assert.rejects(query, (error: Error) => error.cause === cause);
});

test("clients, keys, subscriptions and arguments work within Vue's proxies", async () => {
  await cluster.runCommand("deploy", "dev/events", `${ROOT}/examples/modules/test-service.wasm`);
  for (const wrapValue of [reactive, readonly] as (<T>(value: T) => T)[]) {
    const signer = wrapValue(await ssc.SigningKey.generateKey());
    assert.ok(structuredClone(signer.keyPair), "IndexedDB can store the key pair");
    const options = { clusterKeys: await cluster.exportKeys(), gateways: [cluster.ready.gateway], signer };
    const wrappedClient = wrapValue(new ssc.Client(wrapValue(options)));
    const value: Value = { ByTuple: new Map([[[1n, new ssc.Some(null)], { Bytes: Uint8Array.of(1) }]]) };
    const call = wrapValue(service.forwardValue("dev/values", wrapValue(value)));
    assert.deepEqual(await wrappedClient.update(call), { Ok: value });

    const subscription = wrapValue(await wrappedClient.subscribe("dev/events", ssc.codec.text));
    const [firstIndex, indices] = [subscription.nextIndex, [] as number[]];
    await wrappedClient.update(ssc.buildCall("update", "dev/events", "emit_events", wrapValue(["x", 1, 2])));
    for await (const { index } of subscription) if (indices.push(index) === 2) break;
    assert.deepEqual(indices, [firstIndex, firstIndex + 1]);
  }
});
