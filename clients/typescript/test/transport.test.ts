/** Exchanges with a gateway that stops sending. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Exchange } from "../src/transport.js";
import { collectGarbage, startHttpServer, waitUntil } from "./harness.js";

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
