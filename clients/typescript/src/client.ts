/**
 * The verifying client. An operation ends with a certified outcome or with an `UnknownOutcomeError`. All else that a
 * gateway says only decides where and when the request is sent again.
 */

import { joinBytes } from "./bytes.js";
import { type CborValue, decodeCbor, encodeCbor } from "./cbor.js";
import type { Codec } from "./codec.js";
import { ExpiredError, FailedError, GatewayError, RejectedError, UnknownOutcomeError } from "./errors.js";
import { type ClusterKeys, type Signer, validateClusterKeys } from "./keys.js";
import type { CertifiedOutcome } from "./outcome.js";
import { ActionKind, type PreparedRequest, encodeCall, prepareRequest, routeService } from "./request.js";
import { postRequest, waitForDelay } from "./transport.js";
import { verifyResponse } from "./verification.js";

const INITIAL_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** It keeps one gateway from stalling an operation that another could serve. */
const MAX_RETRY_AFTER_MS = 5000;
/** The statuses from 400 to 499 after which the same request can succeed. */
const TRANSIENT_CLIENT_STATUSES = [408, 429];

export interface ClientOptions {
  /** The output of `ssc cluster export`, from a source that you trust. */
  clusterKeys: ClusterKeys;
  /** The URLs of one or more gateways. After a failure the client moves to the next. */
  gateways: readonly string[];
  /** Signs updates, queries and lookups. Without it, only public queries are possible. */
  signer?: Signer;
  /** The expiry of new requests, at most half the cluster's maximum. The default is 30 s. */
  requestLifetimeMs?: number;
  /** When an operation ends as unknown. The default is 60 s; above the lifetime, expiry can be certified. */
  timeoutMs?: number;
  /** When an attempt is given up. The default is 15 s, which is above the default timeout of a gateway. */
  attemptTimeoutMs?: number;
  /** Is told of each failed attempt. A `VerificationError` means that `gateway` is faulty. */
  onAttemptError?: (error: Error, gateway: string) => void;
}

export interface RequestOptions {
  /** Ends the operation with an `UnknownOutcomeError`, because a request that was sent may still run. */
  signal?: AbortSignal;
}

export interface QueryOptions extends RequestOptions {
  /** Sends a public query even if the client has a signer, which costs the group less. */
  isAnonymous?: boolean;
}

export interface UpdateOptions extends RequestOptions {
  /** Gets the signed request before it is first sent, to store it. If it throws, nothing is sent. */
  onPrepared?: (request: PreparedRequest) => void | Promise<void>;
}

/** A call of a method whose reply is a `T`. Generated bindings return these. */
export interface Call<Kind extends "update" | "query", T> {
  readonly kind: Kind;
  readonly service: string;
  readonly method: string;
  /** The parameters as an array, or as an object by name; see `encodeCbor`. */
  readonly argument: unknown;
  readonly reply: Pick<Codec<T>, "decode">;
}

/** Returns a call without bindings, whose reply is the decoded CBOR item. */
export function buildCall<Kind extends "update" | "query">(
  kind: Kind,
  service: string,
  method: string,
  argument: unknown = [],
): Call<Kind, CborValue> {
  return { kind, service, method, argument, reply: { decode: (item) => item } };
}

/** Returns the reply in the `outcome` of `request`, or throws the error for any other outcome. */
export function decodeReply<T>(
  request: PreparedRequest,
  outcome: CertifiedOutcome,
  reply: Pick<Codec<T>, "decode">,
): T {
  switch (outcome.kind) {
    case "replied":
      return reply.decode(decodeCbor(outcome.value));
    case "rejected":
      throw new RejectedError(outcome.reason, outcome.message);
    case "failed":
      throw new FailedError(outcome.reason, outcome.hasCommitted, outcome.message);
    case "expired":
      throw new ExpiredError(outcome.timeMs);
    case "pending":
      throw new UnknownOutcomeError(request, new Error("the request is accepted and has not finished"));
    case "unknown":
      throw new UnknownOutcomeError(request, new Error(`the group answered ${outcome.reason}`));
  }
}

export class Client {
  private gatewayIndex = 0;

  constructor(private readonly options: ClientOptions) {
    validateClusterKeys(options.clusterKeys);
    if (options.gateways.length === 0) throw new RangeError("gateways must contain at least one URL");
    if (!globalThis.crypto?.subtle)
      throw new Error("WebCrypto is unavailable; serve the page with HTTPS or on localhost");
  }

  /** Runs an update method at most once, and returns its certified reply. */
  async update<T>(call: Call<"update", T>, options: UpdateOptions = {}): Promise<T> {
    const request = await this.prepareUpdate(call);
    await options.onPrepared?.(request);
    return decodeReply(request, await this.submit(request, options), call.reply);
  }

  /** Runs a query method as a certified read, which reflects every update that was acknowledged before it. */
  async query<T>(call: Call<"query", T>, options: QueryOptions = {}): Promise<T> {
    const action = encodeCall(ActionKind.Query, call.service, call.method, encodeCbor(call.argument));
    const group = await routeService(this.options.clusterKeys, call.service);
    const signer = options.isAnonymous ? undefined : this.options.signer;
    const { request, outcome } = await this.runRead(group, signer, action, options);
    return decodeReply(request, outcome, call.reply);
  }

  /** Signs an update for `submit`. */
  async prepareUpdate(call: Call<"update", unknown>): Promise<PreparedRequest> {
    const action = encodeCall(ActionKind.Update, call.service, call.method, encodeCbor(call.argument));
    return this.prepareAction(await routeService(this.options.clusterKeys, call.service), this.getSigner(), action);
  }

  /** Sends an update until its outcome is certified. Submitting it again returns the recorded outcome. */
  async submit(request: PreparedRequest, options: RequestOptions = {}): Promise<CertifiedOutcome> {
    return (await this.runAttempts(request, undefined, options.signal)).outcome;
  }

  /** Returns the certified status of an earlier update of the same signer, without running it. */
  async lookup(request: PreparedRequest, options: RequestOptions = {}): Promise<CertifiedOutcome> {
    const action = joinBytes([[ActionKind.Lookup], request.reference]);
    try {
      return (await this.runRead(request.group, this.getSigner(), action, options)).outcome;
    } catch (error) {
      // The error must name the update, which is what the caller would submit again.
      throw error instanceof UnknownOutcomeError ? new UnknownOutcomeError(request, error.cause) : error;
    }
  }

  private getSigner(): Signer {
    if (!this.options.signer) throw new TypeError("the operation needs the client option signer");
    return this.options.signer;
  }

  private prepareAction(group: number, signer: Signer | undefined, action: Uint8Array): Promise<PreparedRequest> {
    const { clusterKeys, requestLifetimeMs = 30_000 } = this.options;
    const lifetimeMs = Math.min(requestLifetimeMs, clusterKeys.max_request_lifetime_ms / 2);
    return prepareRequest(clusterKeys, group, signer, action, Math.floor(Date.now() + lifetimeMs));
  }

  /** A group answers a signed read only once, so each attempt is a new request. */
  private async runRead(group: number, signer: Signer | undefined, action: Uint8Array, { signal }: RequestOptions) {
    const prepareRead = () => this.prepareAction(group, signer, action);
    return this.runAttempts(await prepareRead(), prepareRead, signal);
  }

  /** Without `prepareRead`, every attempt sends the same bytes, which is why an update runs at most once. */
  private async runAttempts(
    request: PreparedRequest,
    prepareRead: (() => Promise<PreparedRequest>) | undefined,
    signal: AbortSignal | undefined,
  ): Promise<{ request: PreparedRequest; outcome: CertifiedOutcome }> {
    const { clusterKeys, gateways, timeoutMs = 60_000, attemptTimeoutMs = 15_000, onAttemptError } = this.options;
    const deadlineMs = performance.now() + timeoutMs;
    const getRemainingMs = () => Math.ceil(deadlineMs - performance.now());
    const refusingIndices = new Set<number>();
    let retryAfterMs = 0;
    for (let attemptCount = 1, index = this.gatewayIndex; ; attemptCount++) {
      const gateway = gateways[index]!;
      let error: Error;
      try {
        const response = await postRequest(gateway, request, Math.min(attemptTimeoutMs, getRemainingMs()), signal);
        const outcome = await verifyResponse(clusterKeys, request, response);
        const isTransient =
          outcome.kind === "unknown" &&
          (outcome.reason === "Overloaded" || (prepareRead !== undefined && outcome.reason === "Replayed"));
        if (!isTransient) return { request, outcome };
        error = new Error(`the group answered ${outcome.reason}`);
      } catch (cause) {
        error = cause instanceof Error ? cause : new Error(String(cause));
      }
      if (signal?.aborted) throw new UnknownOutcomeError(request, error);
      reportAttemptError(() => onAttemptError?.(error, gateway));
      if (error instanceof GatewayError) {
        retryAfterMs = Math.max(retryAfterMs, Math.min(error.retryAfterMs, MAX_RETRY_AFTER_MS));
        const isRefusal = error.status >= 400 && error.status < 500;
        if (isRefusal && !TRANSIENT_CLIENT_STATUSES.includes(error.status)) refusingIndices.add(index);
      }
      this.gatewayIndex = index = (index + 1) % gateways.length;
      // Each gateway gets one attempt per round, and only the end of a round waits.
      const roundCount = attemptCount / gateways.length;
      const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** (roundCount - 1), MAX_BACKOFF_MS);
      const delayMs = Number.isInteger(roundCount) ? Math.max(backoffMs, retryAfterMs) * (1 + Math.random() / 2) : 0;
      if (refusingIndices.size === gateways.length || delayMs >= getRemainingMs()) {
        throw new UnknownOutcomeError(request, error);
      }
      await waitForDelay(delayMs, signal);
      if (delayMs > 0) retryAfterMs = 0;
      request = (await prepareRead?.()) ?? request;
    }
  }
}

/** An exception of the callback must not end the operation, because the caller would not learn that it may run. */
function reportAttemptError(report: () => void): void {
  try {
    report();
  } catch (error) {
    console.error("onAttemptError has thrown:", error);
  }
}
