/**
 * Where and when a request is sent. It ends with a certified outcome or with an `UnknownOutcomeError`. All else that a
 * gateway says only decides about the next attempt.
 */

import { GatewayError, UnknownOutcomeError, claimsRetirement, isRefusal, refusedRequestErrors } from "./errors.js";
import { followHandovers } from "./handover.js";
import type { ClusterKeys } from "./keys.js";
import type { CertifiedOutcome } from "./outcome.js";
import { type PreparedRequest, computeNameHash } from "./request.js";
import { type CertifiedRoute, skipSourceGroup, verifyRouteCertificate } from "./route_certificate.js";
import { type Attempt, Exchange, waitForDelay } from "./transport.js";
import { convertToError } from "./type_tags.js";
import { verifyResponse } from "./verification.js";

export const DEFAULT_TIMEOUT_MS = 60_000;
const DEFAULT_ATTEMPT_TIMEOUT_MS = 15_000;
const INITIAL_BACKOFF_MS = 50;
export const MAX_BACKOFF_MS = 2000;
/** It keeps one gateway from stalling an operation that another could serve. */
const MAX_RETRY_AFTER_MS = 5000;
/** The growth of the attempt timeout after a round in which it has interrupted a body from each gateway that is up. */
const SLOW_LINK_FACTOR = 3;
/** How long the search for a route waits for a gateway before it also asks the next one. */
const MAX_HEDGE_DELAY_MS = 3000;

export interface ConnectionOptions {
  /** The output of `ssc cluster export`, from a source that you trust. The client follows later handovers. */
  clusterKeys: ClusterKeys;
  /** The URLs of one or more gateways. After a failure the client moves to the next. */
  gateways: readonly string[];
  /** When an operation ends as unknown. The default is 60 s; above the lifetime, expiry can be certified. */
  timeoutMs?: number;
  /** When an attempt is given up. The default is 15 s, which is above the default timeout of a gateway. */
  attemptTimeoutMs?: number;
  /** Is told of each failed attempt. A `VerificationError`, except an `EpochError`, means that `gateway` is faulty. */
  onAttemptError?: (error: Error, gateway: string) => void;
}

/** What ends an operation. All its requests share these. */
export interface OperationLimits {
  signal: AbortSignal | undefined;
  /** In the time of `performance.now`. */
  deadlineMs: number;
  /** Whether a request is given up once each gateway has been down, because the operation can succeed offline. */
  isOptional?: boolean;
}

interface SendOptions extends OperationLimits {
  /** A group answers a signed read only once, so each attempt is a new request. An update keeps its bytes. */
  prepareRead?: () => Promise<PreparedRequest>;
  /** Whether the request is a subscription, whose exchange stays open after a reply. */
  isStreamed?: boolean;
  /** Runs when a gateway claims that the group is retired. Returns the outcome that other groups prove instead. */
  proveMove?: () => Promise<CertifiedOutcome | undefined>;
}

export interface VerifiedResponse {
  /** The request of the last attempt. */
  request: PreparedRequest;
  outcome: CertifiedOutcome;
  exchange: Exchange;
  /** Reports a later fault of the gateway that has responded, and moves to the next. */
  reportFault: (error: Error) => void;
}

/** It is "unknown" if the gateways have neither an answer of the group nor its route, and `undefined` if all attempts have failed. */
type RouteAnswer = CertifiedRoute | "answering" | "unknown" | undefined;

/** An empty group is retired after `outcome_retention_ms` at the earliest, whose default is longer. */
const MAX_HOSTING_AGE_MS = 240_000;

export class Gateways {
  private index = 0;
  readonly attemptTimeoutMs: number;
  /** The groups whose last request has ended without a certified outcome. */
  readonly failedGroups = new Set<number>();
  /** The groups that have certified an outcome since a signal last ended one of their requests. */
  readonly answeredGroups = new Set<number>();
  /** When each group has last certified that it hosts a service. */
  private readonly hostingTimesMs = new Map<number, number>();

  constructor(private readonly options: ConnectionOptions) {
    if (options.gateways.length === 0) throw new RangeError("gateways must contain at least one URL");
    this.attemptTimeoutMs = options.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS;
  }

  /** `outcome` is that of a new call, which only the host of its service answers without a route. */
  recordHost(outcome: CertifiedOutcome): void {
    if (outcome.kind !== "moved") this.hostingTimesMs.set(outcome.group, Date.now());
  }

  /** Returns whether `group` has answered, and cannot have been retired since it last hosted a service. */
  isInService(group: number): boolean {
    return (
      this.answeredGroups.has(group) && Date.now() - (this.hostingTimesMs.get(group) ?? -Infinity) < MAX_HOSTING_AGE_MS
    );
  }

  async sendRequest(request: PreparedRequest, options: SendOptions): Promise<VerifiedResponse> {
    const { gateways } = this.options;
    const { signal, deadlineMs, prepareRead, isStreamed = false, proveMove, isOptional } = options;
    const getRemainingMs = () => Math.ceil(deadlineMs - performance.now());
    if (getRemainingMs() <= 0) {
      throw new UnknownOutcomeError(request, new Error("timeoutMs has passed before the request was sent"));
    }
    const refusingIndices = new Set<number>();
    const [timeoutsMs, slowIndices] = [gateways.map(() => this.attemptTimeoutMs), new Set<number>()];
    let [retryAfterMs, isLinkSlow] = [0, true];
    for (let attemptCount = 1, index = this.index; ; attemptCount++, index = (index + 1) % gateways.length) {
      const exchange = new Exchange(signal);
      const attempt = { gateway: gateways[index]!, timeoutMs: Math.min(timeoutsMs[index]!, getRemainingMs()), signal };
      exchange.setTimeout(attempt.timeoutMs);
      let error: Error;
      try {
        const outcome = await this.runAttempt(exchange, attempt, request, isStreamed);
        this.failedGroups.delete(request.group);
        this.answeredGroups.add(request.group);
        if (!isStreamed || outcome.kind !== "replied") exchange.close();
        const isTransient =
          outcome.kind === "unknown" &&
          (outcome.reason === "Overloaded" || (prepareRead !== undefined && outcome.reason === "Replayed"));
        if (!isTransient) return { request, outcome, exchange, reportFault: (error) => this.reportFault(index, error) };
        error = new Error(`the group answered ${outcome.reason}`);
      } catch (cause) {
        exchange.close();
        error = convertToError(cause);
      }
      const outcome = claimsRetirement(error) ? await proveMove?.().catch(() => undefined) : undefined;
      if (outcome) {
        this.answeredGroups.delete(request.group);
        // A faulty gateway could repeat that claim for each group, with old routes.
        this.index = (index + 1) % gateways.length;
        return { request, outcome, exchange, reportFault: (error) => this.reportFault(index, error) };
      }
      if (signal?.aborted) {
        // The signal may be the timeout of the caller, so the next operation checks its route.
        this.answeredGroups.delete(request.group);
        if (attemptCount > 1) this.failedGroups.add(request.group);
        throw new UnknownOutcomeError(request, error);
      }
      this.reportFault(index, error);
      if (error instanceof GatewayError) {
        retryAfterMs = Math.max(retryAfterMs, Math.min(error.retryAfterMs, MAX_RETRY_AFTER_MS));
      }
      if (isRefusal(error) || (isOptional && exchange.isGatewayDown())) refusingIndices.add(index);
      // Each gateway gets one attempt per round, and only the end of a round waits.
      const roundCount = attemptCount / gateways.length;
      const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** (roundCount - 1), MAX_BACKOFF_MS);
      const delayMs = Number.isInteger(roundCount) ? Math.max(backoffMs, retryAfterMs) * (1 + Math.random() / 2) : 0;
      const isRefused = refusingIndices.size === gateways.length;
      if (isRefused || delayMs >= getRemainingMs()) {
        this.failedGroups.add(request.group);
        const failure = new UnknownOutcomeError(request, error);
        if (isRefused) refusedRequestErrors.add(failure);
        throw failure;
      }
      await waitForDelay(delayMs, signal);
      if (exchange.hasInterruptedBody) slowIndices.add(index);
      else isLinkSlow &&= exchange.isGatewayDown();
      if (delayMs > 0) {
        // One slow gateway must not get the time of the others.
        if (isLinkSlow) slowIndices.forEach((slowIndex) => (timeoutsMs[slowIndex]! *= SLOW_LINK_FACTOR));
        slowIndices.clear();
        [retryAfterMs, isLinkSlow] = [0, true];
      }
      request = (await prepareRead?.()) ?? request;
    }
  }

  /**
   * Returns "answering" if a gateway gets an answer from `group`, or else the route that the group has certified for `service`.
   * It tries each gateway once at most. A slow attempt continues beside the next ones, so that all start before half of the time has passed.
   */
  async fetchRoute(group: number, service: string, limits: OperationLimits): Promise<RouteAnswer> {
    const [{ gateways }, { attemptTimeoutMs }] = [this.options, this];
    const getRemainingMs = () => Math.ceil(limits.deadlineMs - performance.now());
    const delayMs = Math.min(MAX_HEDGE_DELAY_MS, getRemainingMs() / (2 * gateways.length));
    const [controller, firstIndex, attempts] = [new AbortController(), this.index, new Map<number, Promise<void>>()];
    const [{ signal }, endSearch] = [controller, () => controller.abort()];
    let route: RouteAnswer;
    const askGateway = async (index: number) => {
      const attempt = { gateway: gateways[index]!, timeoutMs: Math.min(attemptTimeoutMs, getRemainingMs()), signal };
      try {
        const answer = await this.requestRoute(attempt, group, service);
        if (answer === "unknown") route ??= answer;
        if (answer === "unknown" || signal.aborted) return;
        for (const earlierIndex of attempts.keys()) {
          if (earlierIndex === index) break;
          this.reportFault(earlierIndex, new Error(`a later attempt at ${attempt.gateway} has ended first`));
        }
        [route, this.index] = [answer, index];
        endSearch();
      } catch (cause) {
        if (!signal.aborted) this.reportFault(index, convertToError(cause));
      } finally {
        attempts.delete(index);
      }
    };
    if (limits.signal?.aborted) return undefined;
    limits.signal?.addEventListener("abort", endSearch);
    for (let count = 0; count < gateways.length && !signal.aborted && getRemainingMs() > 0; count++) {
      const [index, delayController] = [(firstIndex + count) % gateways.length, new AbortController()];
      attempts.set(
        index,
        askGateway(index).finally(() => delayController.abort()),
      );
      await waitForDelay(delayMs, delayController.signal);
    }
    await Promise.all(attempts.values());
    limits.signal?.removeEventListener("abort", endSearch);
    return route;
  }

  private async requestRoute(attempt: Attempt, group: number, service: string): Promise<RouteAnswer> {
    const [{ clusterKeys }, exchange] = [this.options, new Exchange(attempt.signal)];
    exchange.setTimeout(attempt.timeoutMs);
    try {
      const path = `/v1/routes?group=${group}&service=${service}`;
      const headers = await exchange.postRequest(attempt.gateway, path, new Uint8Array());
      const certificate = await exchange.readBody();
      if (certificate.length === 0) return headers.get("Retry-After") !== null ? "unknown" : "answering";
      await followHandovers(clusterKeys, group, await skipSourceGroup(certificate), attempt);
      return await verifyRouteCertificate(clusterKeys, group, await computeNameHash(service), certificate);
    } finally {
      exchange.close();
    }
  }

  private async runAttempt(exchange: Exchange, attempt: Attempt, request: PreparedRequest, isStreamed: boolean) {
    const path = `/v1/${isStreamed ? "subscriptions" : "requests"}?group=${request.group}`;
    await exchange.postRequest(attempt.gateway, path, request.body);
    const response = (isStreamed ? await exchange.readFrame() : await exchange.readBody()) ?? new Uint8Array();
    await followHandovers(this.options.clusterKeys, request.group, response, attempt);
    return verifyResponse(this.options.clusterKeys, request, response);
  }

  private reportFault(index: number, error: Error): void {
    const { gateways, onAttemptError } = this.options;
    this.index = (index + 1) % gateways.length;
    try {
      onAttemptError?.(error, gateways[index]!);
    } catch (callbackError) {
      // It must not end the operation, because the caller would not learn that an update may run.
      console.error("onAttemptError has thrown:", callbackError);
    }
  }
}
