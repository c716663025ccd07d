/** Exchanges with a gateway that stops sending. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { globalAgent, type ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";

import { Exchange, waitForDelay } from "../src/transport.js";
import { collectGarbage, startHttpServer, waitUntil } from "./harness.js";

const FRAME = Uint8Array.of(1, 0, 0, 0, 7);

/** Runs `runTest` through `node:http`, and through a replaced `fetch`, as in a browser. */
function testTransports(name: string, runTest: (context: TestContext) => Promise<void>): void {
  test(`${name}, through node:http`, { timeout: 60_000 }, runTest);
  test(`${name}, through fetch`, { timeout: 60_000 }, async (context) => {
    const originalFetch = fetch;
    let postCount = 0;
    context.after(() => void (globalThis.fetch = originalFetch));
    globalThis.fetch = (url, options) => {
      postCount += Number(options?.method === "POST");
      return originalFetch(url, options);
    };
    await runTest(context);
    assert.ok(postCount > 0);
  });
}

for (const hasHeaders of [false, true]) {
  const stage = hasHeaders ? "body" : "headers";
  testTransports(`a timeout ends the wait for the ${stage} after a garbage collection`, async (context) => {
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

testTransports("closing ends the reads of a response that has arrived in full", async (context) => {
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
  testTransports(`a timeout or delay of ${timeoutMs} ms outlasts a short one`, async (context) => {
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

testTransports("a connection that closes within the body is an error", async (context) => {
  const gateway = await startHttpServer(context, (_, response) => response.write(FRAME, () => response.destroy()));
  const exchange = new Exchange(undefined);
  await assert.rejects(exchange.postRequest(gateway, "/", new Uint8Array()).then(() => exchange.readBody()));
  exchange.close();
});

test("consecutive exchanges share a connection, also if a body stays unread", { timeout: 60_000 }, async (context) => {
  const sockets = new Set();
  const gateway = await startHttpServer(context, (request, response) => {
    sockets.add(request.socket);
    response.end(FRAME);
  });
  for (const readsBody of [true, false, true]) {
    const exchange = new Exchange(undefined);
    await exchange.postRequest(gateway, "/", new Uint8Array());
    if (readsBody) await exchange.readBody();
    exchange.close();
    await waitUntil(() => Object.keys(globalAgent.sockets).length === 0);
  }
  assert.equal(sockets.size, 1);
});

testTransports("status 101 fails an exchange", async (context) => {
  const gateway = await startHttpServer(context, (request) => {
    request.socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: other\r\n\r\n");
  });
  await assert.rejects(new Exchange(undefined).postRequest(gateway, "/", new Uint8Array()));
});

test("a timeout ends the wait for a socket of the agent", { timeout: 60_000 }, async (context) => {
  const gateway = await startHttpServer(context, (_, response) => response.writeHead(200).flushHeaders());
  const [first, second, { maxSockets }] = [new Exchange(undefined), new Exchange(undefined), globalAgent];
  context.after(() => void (globalAgent.maxSockets = maxSockets));
  globalAgent.maxSockets = 1;
  await first.postRequest(gateway, "/", new Uint8Array());
  second.setTimeout(1);
  await assert.rejects(second.postRequest(gateway, "/", new Uint8Array()), /did not end within 1 ms/);
  first.close();
});
