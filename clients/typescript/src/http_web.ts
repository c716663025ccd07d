/** HTTP through `fetch`. */

export const ACCEPT_HEADERS = { Accept: "application/octet-stream" };

export interface HttpResponse {
  status: number;
  headers: Pick<Headers, "get">;
  /** Returns the next bytes of the body, or `undefined` at its end. */
  readChunk(): Promise<Uint8Array | undefined>;
}

export interface HttpRequest {
  response: Promise<HttpResponse>;
  /** Frees the connection. */
  abort(reason: unknown): void;
}

/** Sends a POST request without credentials, and follows no redirect. */
export function startRequest(url: string, body: Uint8Array<ArrayBuffer>): HttpRequest {
  const controller = new AbortController();
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  // Without a Content-Type header, a browser sends no CORS preflight.
  const options = { method: "POST", headers: ACCEPT_HEADERS, body, credentials: "omit", redirect: "error" } as const;
  return {
    response: fetch(url, { ...options, signal: controller.signal }).then(({ status, headers, body }) => {
      reader = body?.getReader();
      return { status, headers, readChunk: async () => (await reader?.read())?.value };
    }),
    abort(reason) {
      controller.abort(reason);
      // In Node 20, the signal ends no read after a garbage collection, or once the whole response has arrived.
      // The cancellation fails only if the body has failed.
      reader?.cancel().catch(() => undefined);
    },
  };
}
