/** HTTP through the modules of Node, if they exist. Its `fetch` costs more CPU time than the rest of a request. */

import type { IncomingMessage } from "node:http";

import { ACCEPT_HEADERS, type HttpRequest, type HttpResponse, startRequest as startFetch } from "./http_web.js";
import { findNodeModule } from "./platform.js";

const http = findNodeModule<typeof import("node:http")>("node:http");
const https = findNodeModule<typeof import("node:https")>("node:https");
const DISPATCHER_KEY = Symbol.for("undici.globalDispatcher.1");
const originalFetch = globalThis.fetch;

/** Returns whether the application has replaced `fetch`, or has given it a proxy or a mock. */
function isFetchCustomized(): boolean {
  const dispatcher = (globalThis as { [DISPATCHER_KEY]?: object })[DISPATCHER_KEY];
  return globalThis.fetch !== originalFetch || (dispatcher !== undefined && dispatcher.constructor.name !== "Agent");
}

/** The body stays in its socket until it is read. */
function wrapResponse(message: IncomingMessage): HttpResponse {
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
  if (!http || !https || isFetchCustomized()) return startFetch(url, body);
  const request = (/^https:/i.test(url) ? https : http).request(url, { method: "POST", headers: ACCEPT_HEADERS });
  let message: IncomingMessage | undefined;
  return {
    response: new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => resolve(wrapResponse((message = response))));
      // Status 101 causes neither of those events.
      request.on("close", () => message ?? reject(new Error("the connection closed without a response")));
      request.end(body);
    }),
    abort() {
      // The connection of a complete response serves another request once its body is consumed.
      if (message?.complete) message.removeAllListeners("readable").resume();
      else request.destroy();
    },
  };
}
