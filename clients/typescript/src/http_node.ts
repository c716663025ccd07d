/** HTTP in Node, whose `fetch` costs more CPU time than the rest of a request. */

import http from "node:http";
import https from "node:https";

import { ACCEPT_HEADERS, type HttpRequest, type HttpResponse, startRequest as startFetch } from "./http_web.js";

const DISPATCHER_KEY = Symbol.for("undici.globalDispatcher.1");
const originalFetch = globalThis.fetch;

/** Returns whether the application has replaced `fetch`, or has given it a proxy or a mock. */
function isFetchCustomized(): boolean {
  const dispatcher = (globalThis as { [DISPATCHER_KEY]?: object })[DISPATCHER_KEY];
  return globalThis.fetch !== originalFetch || (dispatcher !== undefined && dispatcher.constructor.name !== "Agent");
}

/** The body stays in its socket until it is read. */
function wrapResponse(message: http.IncomingMessage): HttpResponse {
  let resumeRead: (() => void) | undefined;
  for (const event of ["readable", "error", "close"]) message.on(event, () => resumeRead?.());
  return {
    status: message.statusCode!,
    headers: { get: (name) => message.headers[name.toLowerCase()]?.toString() ?? null },
    async readChunk() {
      for (;;) {
        // The copy is no `Buffer`, whose `slice` would share its memory.
        const chunk = message.read() as Uint8Array | null;
        if (chunk) return new Uint8Array(chunk);
        if (message.complete) return undefined;
        if (message.destroyed) throw new Error("the connection closed within the response");
        await new Promise<void>((resolve) => (resumeRead = resolve));
      }
    },
  };
}

export function startRequest(url: string, body: Uint8Array<ArrayBuffer>): HttpRequest {
  if (isFetchCustomized()) return startFetch(url, body);
  const request = (/^https:/i.test(url) ? https : http).request(url, { method: "POST", headers: ACCEPT_HEADERS });
  let message: http.IncomingMessage | undefined;
  return {
    response: new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => resolve(wrapResponse((message = response))));
      request.end(body);
    }),
    abort() {
      // The connection of a complete response serves another request once its body is consumed.
      if (message?.complete) message.removeAllListeners("readable").resume();
      else request.destroy();
    },
  };
}
