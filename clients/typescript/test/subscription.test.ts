/** The cursor and the renewals of a subscription, against a model of a group that answers with grants. */

import assert from "node:assert/strict";
import { test } from "node:test";

import * as ssc from "ssc-client";

import { Random } from "../audit/random.js";
import { encodeUint, joinBytes, prefixLength } from "../src/bytes.js";
import { type GrantRequester, type GrantResponse, Subscription } from "../src/subscription.js";
import { Exchange } from "../src/transport.js";

const createTimeoutError = () => new ssc.UnknownOutcomeError({ group: 0 } as ssc.PreparedRequest, new Error("timeout"));

/** Returns a grant without a lease, with three events whose values are their indices. */
function buildGrant(firstIndex: number, serviceId = 1): Promise<GrantResponse> {
  const events = [0, 1, 2].flatMap((offset) => [[0], prefixLength(ssc.encodeCbor(firstIndex + offset))]);
  const value = joinBytes([[0], encodeUint(serviceId), [0], encodeUint(firstIndex), [3], ...events]);
  return Promise.resolve({ group: 0, timeMs: 0, value, exchange: new Exchange(undefined), reportFault: assert.fail });
}

function startSubscription(
  requestGrant: GrantRequester,
  options: ssc.SubscribeOptions = {},
  event: Pick<ssc.Codec<number>, "decode"> = ssc.codec.u32,
) {
  return new Subscription({} as ssc.ClusterKeys, "dev/model", event, options, requestGrant).start();
}

for (const error of [createTimeoutError(), new ssc.ExpiredError(0), new ssc.MovedError(1)]) {
  test(`a subscription continues after a renewal ends with ${error.name}`, async () => {
    let requestCount = 0;
    const requestGrant = (index = 0) => (++requestCount === 2 ? Promise.reject(error) : buildGrant(index));
    const values = [];
    for await (const { value } of await startSubscription(requestGrant)) if (values.push(value) === 5) break;
    assert.deepEqual(values, [0, 1, 2, 3, 4]);
  });
}

test("a subscriber gets a lease although the service emits more than a backlog per grant", async () => {
  let [endIndex, leaseIndex] = [10, -1];
  const requestGrant = async (index?: number) => {
    endIndex += 4;
    if (index !== undefined) return buildGrant(index);
    const [exchange, firstIndex] = [new Exchange(undefined), endIndex];
    exchange.readFrame = () => {
      leaseIndex = firstIndex;
      subscription.close();
      return Promise.resolve(undefined);
    };
    const value = joinBytes([[1], encodeUint(60_000), [1, 0], encodeUint(firstIndex), [0]]);
    return { group: 0, timeMs: 0, value, exchange, reportFault: assert.fail };
  };
  const subscription = await startSubscription(requestGrant, { startIndex: 0 });
  const values = [];
  for await (const { value } of subscription) if (values.push(value) === 1000) break;
  assert.deepEqual(values, [...Array(Math.max(leaseIndex, 0)).keys()]);
});

test("a reserved lease gives up the only connection to a backlog", { timeout: 30_000 }, async () => {
  let [freeConnection, reservationCount] = [Promise.resolve(), 0];
  const requestGrant = async (index?: number) => {
    await freeConnection;
    if (index !== undefined) return buildGrant(index);
    const exchange = new Exchange(undefined);
    const close = exchange.close.bind(exchange);
    freeConnection = new Promise((resolve) => (exchange.close = () => resolve(close())));
    reservationCount++;
    const value = joinBytes([[1], encodeUint(60_000), [1, 0], encodeUint(1000), [0]]);
    return { group: 0, timeMs: 0, value, exchange, reportFault: assert.fail };
  };
  const values = [];
  for await (const { value } of await startSubscription(requestGrant, { startIndex: 0 }))
    if (values.push(value) === 30) break;
  assert.deepEqual([values, reservationCount], [[...Array(30).keys()], 1]);
});

test("an event that does not decode is named, and stays the next event", async () => {
  const subscription = await startSubscription(() => buildGrant(256), {}, ssc.codec.u8);
  await assert.rejects(subscription[Symbol.asyncIterator]().next(), { name: "DecodeError", message: /^event 256 / });
  assert.equal(subscription.nextIndex, 256);
});

/** Resumes from the cursor after each error of the codec or of `onGap`, while events expire and the service is replaced. */
async function checkResumptions(seed: number): Promise<void> {
  const random = new Random(String(seed));
  const expected = { index: 0, serviceId: 1 };
  let [serviceId, eventCount, cursor] = [1, 0, { startIndex: 0, serviceId: 1 }];
  const requestGrant = (index = 0) => {
    if (serviceId === expected.serviceId && random.drawOneIn(10)) serviceId++;
    return buildGrant(index + (random.drawOneIn(5) ? 5 : 0), serviceId);
  };
  const onGap = (gap: ssc.EventGapError) => {
    if (random.drawOneIn(2)) throw createTimeoutError();
    assert.equal(gap.expectedIndex, expected.index, `seed ${seed}`);
    Object.assign(expected, { index: gap.nextIndex, serviceId: expected.serviceId + Number(gap.isNewService) });
    cursor = { startIndex: expected.index, serviceId: expected.serviceId };
  };
  const decode = (item: ssc.CborValue) => ssc.codec.u32.decode(random.drawOneIn(10) ? null : item);
  while (eventCount < 100) {
    let subscription;
    try {
      subscription = await startSubscription(requestGrant, { ...cursor, onGap }, { decode });
      for await (const event of subscription) {
        assert.deepEqual({ index: event.value, serviceId: event.serviceId }, expected, `seed ${seed}`);
        expected.index++;
        if (++eventCount === 100) break;
      }
    } catch (error) {
      if (!(error instanceof ssc.DecodeError || error instanceof ssc.UnknownOutcomeError)) throw error;
      if (subscription) cursor = { startIndex: subscription.nextIndex, serviceId: subscription.serviceId };
    }
  }
}

test("the cursor passes only delivered events and handled gaps", async () => {
  for (let seed = 0; seed < 50; seed++) await checkResumptions(seed);
});

test("a service ID of null, as from JSON or SQL, binds no index", async () => {
  const flags: boolean[] = [];
  const requestGrant: GrantRequester = (_startIndex, _signal, isIndexUnbound) => {
    flags.push(isIndexUnbound);
    return buildGrant(3);
  };
  for (const cursor of ['{"startIndex":3}', '{"startIndex":3,"serviceId":null}', '{"startIndex":3,"serviceId":1}']) {
    (await startSubscription(requestGrant, JSON.parse(cursor) as ssc.SubscribeOptions)).close();
  }
  assert.deepEqual(flags, [true, true, false]);
});

test("an error that is only the last of several gateways does not end a subscription", async () => {
  const error = new ssc.UnknownOutcomeError({ group: 0 } as ssc.PreparedRequest, new ssc.GatewayError(404, 0, ""));
  let requestCount = 0;
  const requestGrant = (index = 0) => (++requestCount === 2 ? Promise.reject(error) : buildGrant(index));
  for await (const { value } of await startSubscription(requestGrant)) if (value === 4) break;
  assert.equal(requestCount, 3);
});
