/** The errors of operations, by what they prove. */

import type { FailureReason, RejectionReason } from "./outcome.js";
import type { PreparedRequest } from "./request.js";

/** Certified: the method never ran and never will. */
export class RejectedError extends Error {
  override name = "RejectedError";

  constructor(
    readonly reason: RejectionReason,
    message: string,
  ) {
    super(message);
  }
}

/** Certified: an update with the idempotency key has run, with another method or argument than this request, which has not. */
export class IdempotencyKeyReusedError extends Error {
  override name = "IdempotencyKeyReusedError";
}

/** Certified: the method ran and did not return. It had an effect only if `hasCommitted`. */
export class FailedError extends Error {
  override name = "FailedError";

  constructor(
    readonly reason: FailureReason,
    readonly hasCommitted: boolean,
    message: string,
  ) {
    super(message);
  }
}

/** Certified: the request was not executed and never will be. A new request is safe. */
export class ExpiredError extends Error {
  override name = "ExpiredError";

  /** @param groupTimeMs The group's clock. If a new request expires at once, the local clock is behind it. */
  constructor(readonly groupTimeMs: number) {
    super(`the request expired and was not executed; the group's time is ${new Date(groupTimeMs).toISOString()}`);
  }
}

/** Certified: the request was not executed and never will be, because its service has moved. A new request is safe. */
export class MovedError extends Error {
  override name = "MovedError";

  constructor(readonly nextGroup: number) {
    super(`the request was not executed, because its service has moved to group ${nextGroup}`);
  }
}

/** Certified: an update with the idempotency key has run, but this device does not get its outcome. The account key does. */
export class OutcomeWithheldError extends Error {
  override name = "OutcomeWithheldError";

  constructor() {
    super("the update has run, but its outcome is withheld from this device; ask again with the account key");
  }
}

/** Nothing is proved: an update may have run, or may still run. Submit `request` again, or look it up. */
export class UnknownOutcomeError extends Error {
  override name = "UnknownOutcomeError";

  constructor(
    readonly request: PreparedRequest,
    override readonly cause: Error,
  ) {
    super(`the outcome of the request to group ${request.group} is unknown: ${cause.message}`);
  }
}

/**
 * The group has certified that the local clock is wrong. The client has corrected its time, so later requests succeed.
 * Nothing proves that `request` will never run, so only an idempotency key makes a new request for it safe.
 */
export class ClockSkewError extends UnknownOutcomeError {
  override name = "ClockSkewError";

  constructor(
    request: PreparedRequest,
    readonly groupTimeMs: number,
    readonly localTimeMs: number,
  ) {
    const [groupTime, localTime] = [groupTimeMs, localTimeMs].map((timeMs) => new Date(timeMs).toISOString());
    super(request, new Error(`the local clock shows ${localTime}, but the group's time is ${groupTime}`));
  }
}

/** The delegation of the client has expired, and nothing was sent. The account must sign a new one. */
export class DelegationExpiredError extends Error {
  override name = "DelegationExpiredError";

  constructor(readonly expiryMs: number) {
    super(`the delegation expired at ${new Date(expiryMs).toISOString()}`);
  }
}

/** Certified: the next event of a subscription is not the expected one. */
export class EventGapError extends Error {
  override name = "EventGapError";

  /** @param isNewService Whether the service was created again, imported or restored from a backup, possibly after `expectedIndex`. */
  constructor(
    readonly expectedIndex: number,
    readonly nextIndex: number,
    readonly isNewService: boolean,
  ) {
    super(
      isNewService
        ? `the service was created again, imported or restored from a backup, and its events start at index ${nextIndex}; ` +
            `to resume at index ${expectedIndex} of the current service, pass its service ID with the index`
        : nextIndex > expectedIndex
          ? `events ${expectedIndex} to ${nextIndex - 1} are no longer retained`
          : `the service has not reached index ${expectedIndex}; its next event is ${nextIndex}`,
    );
  }
}

/** Events have arrived long after their block, or only with the next grant. They are late, and not lost. */
export class EventsWithheldError extends Error {
  override name = "EventsWithheldError";

  constructor(
    readonly index: number,
    delayMs: number,
  ) {
    super(`the gateway, a replica or the network withheld event ${index} for at least ${Math.round(delayMs)} ms`);
  }
}

/** The group did not certify a response. The gateway is faulty, or the cluster keys are of another cluster. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A header is not of the epoch whose key the client has. During a handover, an honest gateway can cause this too. */
export class EpochError extends VerificationError {
  override name = "EpochError";

  constructor(actual: number, expected: number) {
    super(`the header has epoch ${actual}; expected epoch ${expected}`);
  }
}

/** A gateway responded with a status other than 200, which proves nothing. */
export class GatewayError extends Error {
  override name = "GatewayError";

  constructor(
    readonly status: number,
    readonly retryAfterMs: number,
    detail: string,
  ) {
    super(`the gateway responded with status ${status}: ${detail}`);
  }
}

/** Returns whether `error` is a status of a gateway after which the same request cannot succeed there. */
export function isRefusal(error: Error): boolean {
  return (
    error instanceof GatewayError && error.status >= 400 && error.status < 500 && ![408, 429].includes(error.status)
  );
}

/** The errors of the requests that every gateway has refused. */
export const refusedRequestErrors = new WeakSet<Error>();

/** Returns whether a gateway claims that the group of a request is retired. */
export function claimsRetirement(error: Error): boolean {
  return error instanceof GatewayError && error.message.includes('"group_retired"');
}
