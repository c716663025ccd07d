/** Generated bindings read what serde reads. A test of `ssc-cli` compares them with the output for `described_types.rs`. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as ssc from "ssc-client";

import { MessageCodec, ScoreCodec, StateCodec } from "./bindings/described-types.js";

const decodeValue = <T>(codec: ssc.Codec<T>, value: unknown) => codec.decode(ssc.decodeCbor(ssc.encodeCbor(value)));

test("a value of an earlier version is read through its aliases and defaults", () => {
  assert.deepEqual(decodeValue(MessageCodec, { to: "ann", emailAddress: "a@b", limit: null }), {
    recipient: "ann",
    emailAddress: "a@b",
    is_pinned: false,
    settings: { state: "Open", scores: [[0], [0]], counts: new Map(), children: [] },
    limit: null,
  });
  assert.equal(decodeValue(StateCodec, "Created"), "Open");
  assert.deepEqual(decodeValue(StateCodec, { Nothing: [] }), { Empty: [] });
  const { u8 } = ssc.codec;
  const pair = ssc.codec.defineTupleStruct({ first: u8, second: u8 }, { second: { getDefault: () => 0 } });
  assert.deepEqual(decodeValue(pair, [1]), { first: 1, second: 0 });
  for (const value of [[], [1, 2, 3]]) assert.throws(() => decodeValue(pair, value), ssc.DecodeError);
});

test("a default that only the Rust code knows is an error, and not null", () => {
  assert.throws(() => decodeValue(MessageCodec, {}), /^DecodeError: missing field "limit"/);
});

test("tuples without elements, or with skipped ones, have the form that serde writes", () => {
  for (const state of [{ Empty: [] }, { Pair: [1] }, "Skipped"])
    assert.deepEqual(decodeValue(StateCodec, state), state);
  assert.deepEqual(decodeValue(ScoreCodec, [1]), [1]);
});

test("an array of another length than its Rust type is not encoded", () => {
  assert.deepEqual(decodeValue(StateCodec, StateCodec.encode({ Empty: [] })), { Empty: [] });
  assert.throws(() => StateCodec.encode({ Empty: [null] }), /^TypeError: .*expected 0 elements, found 1/);
});
