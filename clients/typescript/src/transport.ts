/** One HTTP exchange with a gateway, bounded in time and size. */

import { joinBytes } from "./bytes.js";
import { GatewayError, VerificationError } from "./errors.js";
import type { PreparedRequest } from "./request.js";

/** The largest reply and its proof. */
const MAX_RESPONSE_BYTES = (1 << 20) + (16 << 10);
const MAX_DETAIL_BYTES = 300;
const BINARY_TYPE = "application/octet-stream";

/** Returns the unverified body of a response with status 200. */
export async function postRequest(
  gateway: string,
  request: PreparedRequest,
  timeoutMs: number,
  signal: AbortSignal | undefined,
): Promise<Uint8Array> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new Error(`no response within ${timeoutMs} ms`)), timeoutMs);
  const forwardAbort = () => controller.abort(signal?.reason);
  signal?.addEventListener("abort", forwardAbort);
  try {
    signal?.throwIfAborted();
    // Without a Content-Type header, a browser sends no CORS preflight.
    const response = await fetch(`${gateway.replace(/\/+$/, "")}/v1/requests?group=${request.group}`, {
      method: "POST",
      headers: { Accept: BINARY_TYPE },
      body: joinBytes([request.body]),
      credentials: "omit",
      redirect: "error",
      signal: controller.signal,
    });
    const body = await readBody(response);
    if (response.status === 200) return body;
    const detail = new TextDecoder().decode(body.subarray(0, MAX_DETAIL_BYTES)).replace(/\p{C}/gu, "");
    throw new GatewayError(response.status, 1000 * Number(response.headers.get("Retry-After")) || 0, detail);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", forwardAbort);
  }
}

async function readBody(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const chunks: Uint8Array[] = [];
  for (let size = 0; size <= MAX_RESPONSE_BYTES;) {
    const chunk = (await reader?.read())?.value;
    if (!chunk) return joinBytes(chunks);
    chunks.push(chunk);
    size += chunk.length;
  }
  await reader?.cancel();
  throw new VerificationError(`the response exceeds ${MAX_RESPONSE_BYTES} bytes`);
}

/** Resolves after `delayMs`, or as soon as `signal` is aborted. */
export function waitForDelay(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", finishWait);
  });
}
