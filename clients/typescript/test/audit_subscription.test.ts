/** The subscribers of the audit, on a mock of `Client.subscribe`. */

import assert from "node:assert/strict";
import { Readable } from "node:stream";
import { test } from "node:test";

import type { SubscribeOptions } from "ssc-client";

import { Operations } from "../audit/operations.js";

const [SERVICE_ID, START_INDEX, EVENT_COUNT] = [7, 5, 2500];

test("the audit starts and resumes a subscription in a restored cluster without a gap", async () => {
  const controller = new AbortController();
  const expectedIndices = Array.from({ length: EVENT_COUNT }, (_, offset) => START_INDEX + offset);
  const subscribe = (_service: string, _codec: unknown, { startIndex, serviceId }: SubscribeOptions) => {
    // A restored cluster skips the stored events unless `startIndex` comes with `serviceId`.
    const indices = serviceId === SERVICE_ID ? expectedIndices.filter((index) => index >= startIndex!) : [];
    if (startIndex !== undefined && indices.length === 0) controller.abort();
    const events = Readable.from(indices.map((index) => ({ index, value: 0 })));
    return Promise.resolve(Object.assign(events, { serviceId: SERVICE_ID }));
  };
  const operations = Object.create(Operations.prototype) as Operations;
  Object.assign(operations, {
    clients: [{ subscribe }],
    deployment: { services: [{ name: "dev/a" }] },
    record: { services: [{ initial: { position: { length: START_INDEX } } }], subscriptions: [] },
  });

  await operations.runSubscription(0, controller.signal);
  const indices = operations.record.subscriptions[0]!.events.map(({ index }) => index);
  assert.deepEqual(indices, expectedIndices);
});
