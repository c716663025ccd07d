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

/** The group did not certify a response. The gateway is faulty, or the cluster keys are of another cluster. */
export class VerificationError extends Error {
  override name = "VerificationError";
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
