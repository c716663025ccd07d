/** One HTTP exchange with a gateway, bounded in time and size. */

import { joinBytes } from "./bytes.js";
import { GatewayError, VerificationError } from "./errors.js";
import { startRequest } from "./http_node.js";
import type { HttpRequest, HttpResponse } from "./http_web.js";

/** The largest reply or batch of events, and its proof. */
const MAX_MESSAGE_BYTES = (1 << 20) + (16 << 10);
const MAX_DETAIL_BYTES = 300;
const BAD_GATEWAY_STATUS = 502;
/** `setTimeout` fires at once for a longer delay. */
const MAX_DELAY_MS = 2 ** 31 - 1;

/** Where one attempt of an operation goes, and what ends it. */
export interface Attempt {
  gateway: string;
  timeoutMs: number;
  signal: AbortSignal | undefined;
}

/** A request and its response, whose bytes are not verified. Close it in any case. */
export class Exchange {
  private closure: { reason: unknown } | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private request: HttpRequest | undefined;
  private response: HttpResponse | undefined;
  private chunks: Uint8Array[] = [];
  private bufferedBytes = 0;
  /** Fails the wait for the response or for a chunk. */
  private rejectWait: ((reason: unknown) => void) | undefined;
  /** Whether the timeout has passed while a body with status 200 was arriving. */
  hasInterruptedBody = false;
  private readonly forwardAbort = () => this.close(this.signal?.reason);

  constructor(private signal: AbortSignal | undefined) {
    signal?.addEventListener("abort", this.forwardAbort);
  }

  /** Replaces the signal that closes the exchange. */
  setSignal(signal: AbortSignal | undefined): void {
    if (this.closure) return;
    this.signal?.removeEventListener("abort", this.forwardAbort);
    this.signal = signal;
    if (signal?.aborted) this.forwardAbort();
    else signal?.addEventListener("abort", this.forwardAbort);
  }

  /** Replaces the time at which the exchange fails. */
  setTimeout(timeoutMs: number): void {
    clearTimeout(this.timer);
    if (this.closure) return;
    const handleTimeout = () => {
      this.hasInterruptedBody = this.response?.status === 200 && this.bufferedBytes > 0;
      this.close(new Error(`the response did not end within ${Math.max(timeoutMs, 0)} ms`));
    };
    this.timer = setTimeout(handleTimeout, Math.min(timeoutMs, MAX_DELAY_MS));
  }

  close(reason: unknown = "closed"): void {
    clearTimeout(this.timer);
    this.signal?.removeEventListener("abort", this.forwardAbort);
    if (this.closure) return;
    this.closure = { reason };
    this.rejectWait?.(reason);
    this.request?.abort(reason);
  }

  /** Returns whether no response has arrived, or only that of a proxy which cannot reach the gateway. */
  isGatewayDown(): boolean {
    return this.response === undefined || this.response.status === BAD_GATEWAY_STATUS;
  }

  private throwIfClosed(): void {
    if (this.closure) throw this.closure.reason;
  }

  /** Ends with `promise` or with the closure. An HTTP library may never settle the promise of an aborted request. */
  private waitUntilClosed<T>(promise: Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      this.rejectWait = reject;
      promise.then(resolve, reject);
      this.throwIfClosed();
    });
  }

  /** Returns the headers of the response, which has status 200. */
  async postRequest(gateway: string, path: string, body: Uint8Array): Promise<HttpResponse["headers"]> {
    this.signal?.throwIfAborted();
    this.throwIfClosed();
    this.request = startRequest(gateway.replace(/\/+$/, "") + path, joinBytes([body]));
    const response = (this.response = await this.waitUntilClosed(this.request.response));
    if (response.status === 200) return response.headers;
    const detail = new TextDecoder().decode((await this.readBody()).subarray(0, MAX_DETAIL_BYTES));
    const retryAfterMs = 1000 * Number(response.headers.get("Retry-After")) || 0;
    throw new GatewayError(response.status, retryAfterMs, detail.replace(/\p{C}/gu, ""));
  }

  async readBody(): Promise<Uint8Array> {
    if (await this.fillBuffer(MAX_MESSAGE_BYTES + 1)) {
      throw new VerificationError(`the response exceeds ${MAX_MESSAGE_BYTES} bytes`);
    }
    return this.takeBytes(this.bufferedBytes);
  }

  /** Returns the bytes after the next 4-byte little-endian length, or `undefined` at the end of the body. */
  async readFrame(): Promise<Uint8Array | undefined> {
    if (!(await this.fillBuffer(4))) return undefined;
    const length = new DataView(this.takeBytes(4).slice().buffer).getUint32(0, true);
    if (length > MAX_MESSAGE_BYTES) throw new VerificationError(`a frame exceeds ${MAX_MESSAGE_BYTES} bytes`);
    if (!(await this.fillBuffer(length))) throw new Error("the response ends within a frame");
    return this.takeBytes(length);
  }

  /** Returns `false` if the body ends before `length` bytes are buffered. */
  private async fillBuffer(length: number): Promise<boolean> {
    while (this.bufferedBytes < length) {
      const chunk = this.response && (await this.waitUntilClosed(this.response.readChunk()));
      if (!chunk) return false;
      this.chunks.push(chunk);
      this.bufferedBytes += chunk.length;
    }
    return true;
  }

  private takeBytes(length: number): Uint8Array {
    const bytes = this.chunks.length === 1 ? this.chunks[0]! : joinBytes(this.chunks);
    this.bufferedBytes -= length;
    this.chunks = this.bufferedBytes > 0 ? [bytes.subarray(length)] : [];
    return bytes.subarray(0, length);
  }
}

/** Resolves after `delayMs`, or as soon as `signal` is aborted. */
export function waitForDelay(delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : Math.min(delayMs, MAX_DELAY_MS));
    signal?.addEventListener("abort", finishWait);
  });
}
