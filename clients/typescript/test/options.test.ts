/** An option that would have no effect is refused before anything is sent. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as ssc from "ssc-client";

test("an unknown, misplaced or mistyped option is a TypeError with its name", async (context) => {
  const sendRequest = context.mock.method(globalThis, "fetch", () =>
    Promise.resolve(new Response("", { status: 400 })),
  );
  const groups = [{ first_slot: 0, epoch: 0, key: "00".repeat(32) }];
  const clusterKeys = { cluster: "00".repeat(16), max_request_lifetime_ms: 60_000, groups };
  const options = { clusterKeys, gateways: ["/gateway"], signer: await ssc.SigningKey.generateKey() };
  const client = new ssc.Client(options);
  const [query, update] = [ssc.buildCall("query", "dev/a", "b"), ssc.buildCall("update", "dev/a", "b")];
  const request = await client.prepareUpdate(update);
  sendRequest.mock.resetCalls();
  const terms = { device: options.signer.publicKey, scope: "dev", expiryMs: 1 };
  const cases: [(invalid: object) => unknown, object][] = [
    [
      (invalid) => new ssc.Client({ ...options, ...invalid }),
      { timeout: 1, timeoutMs: "1", attemptTimeoutMs: NaN, gateways: ["/?a"] },
    ],
    [(invalid) => client.query(query, invalid), { idempotencyKey: "a", isAnonymous: "false", timeoutMs: 1 }],
    [
      (invalid) => client.update(update, invalid),
      { idempotency_key: "a", isAnonymous: true, signal: new AbortController() },
    ],
    [(invalid) => client.update({ ...update, ...invalid }), { idempotencyKey: "a" }],
    [(invalid) => client.subscribe("dev/a", ssc.codec.any, invalid), { from: 0, serviceId: "1", onGap: true }],
    [(invalid) => client.submit(request, invalid), { idempotencyKey: "a" }],
    [(invalid) => client.lookup(request, invalid), { isAnonymous: true }],
    [(invalid) => ssc.signDelegation(clusterKeys, options.signer, { ...terms, ...invalid }), { is_read_only: true }],
  ];
  for (const [runOperation, invalidOptions] of cases) {
    for (const [name, value] of Object.entries<unknown>({ ...invalidOptions })) {
      await assert.rejects(async () => await runOperation({ [name]: value }), {
        name: "TypeError",
        message: new RegExp(name),
      });
    }
  }
  for (const invalid of ["key", AbortSignal.abort()]) {
    await assert.rejects(client.update(update, invalid as object), /the options of update must be an object/);
  }
  await assert.rejects(client.subscribe("dev/a", { startIndex: 0 } as never), /must be a codec/);
  assert.equal(sendRequest.mock.callCount(), 0);
});
