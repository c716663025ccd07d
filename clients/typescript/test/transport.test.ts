/** Exchanges with a gateway that stops sending. */

import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { test } from "node:test";

import { Exchange, waitForDelay } from "../src/transport.js";
import { collectGarbage, startHttpServer, waitUntil } from "./harness.js";

const FRAME = Uint8Array.of(1, 0, 0, 0, 7);

for (const hasHeaders of [false, true]) {
  const stage = hasHeaders ? "body" : "headers";
  test(`a timeout ends the wait for the ${stage} after a garbage collection`, { timeout: 60_000 }, async (context) => {
    let [isReceived, isClosed] = [false, false];
    const gateway = await startHttpServer(context, (_, response) => {
      response.on("close", () => (isClosed = true));
      if (hasHeaders) response.writeHead(200).flushHeaders();
      isReceived = true;
    });
    const exchange = new Exchange(undefined);
    const body = exchange.postRequest(gateway, "/", new Uint8Array()).then(() => exchange.readBody());
    await waitUntil(() => isReceived);
    await collectGarbage();
    exchange.setTimeout(1);
    await assert.rejects(body, /did not end within 1 ms/);
    await waitUntil(() => isClosed);
  });
}

test("closing ends the reads of a response that has arrived in full", { timeout: 60_000 }, async (context) => {
  let response: ServerResponse | undefined;
  const gateway = await startHttpServer(context, (_, newResponse) =>
    (response = newResponse.writeHead(200)).write(FRAME),
  );
  const exchange = new Exchange(undefined);
  await exchange.postRequest(gateway, "/", new Uint8Array());
  assert.deepEqual(await exchange.readFrame(), Uint8Array.of(7));
  await once(response!.end(FRAME), "finish");
  // The client receives the end of the first response before this one.
  await (await fetch(gateway)).body!.cancel();
  exchange.close(new Error("the lease has ended"));
  await assert.rejects(exchange.readFrame(), /the lease has ended/);
});

for (const timeoutMs of [2 ** 31, Infinity]) {
  test(`a timeout or delay of ${timeoutMs} ms outlasts a short one`, { timeout: 60_000 }, async (context) => {
    const gateway = await startHttpServer(context, (_, response) => response.end(FRAME));
    const [exchange, controller] = [new Exchange(undefined), new AbortController()];
    context.after(() => {
      exchange.close();
      controller.abort();
    });
    exchange.setTimeout(timeoutMs);
    const delays = [timeoutMs, 20].map((delayMs) => waitForDelay(delayMs, controller.signal).then(() => delayMs));
    assert.equal(await Promise.race(delays), 20);
    await exchange.postRequest(gateway, "/", new Uint8Array());
    assert.deepEqual(await exchange.readFrame(), Uint8Array.of(7));
  });
}
