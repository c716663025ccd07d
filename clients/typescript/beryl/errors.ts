/** What the page says about an error. The original goes only to the console. */

import * as ssc from "ssc-client";

/** Its message is written for the user. */
export class UserError extends Error {}

/** It is certified that the action has changed nothing. */
export class RefusalError extends UserError {}

/** Returns one or more sentences about the `error` of an action. */
export function describeError(error: unknown): string {
  if (error instanceof UserError) return error.message;
  console.warn(error);
  if (error instanceof ssc.UnknownOutcomeError) return "No certified answer arrived. It may still take effect.";
  if ([ssc.RejectedError, ssc.ExpiredError, ssc.MovedError].some((type) => error instanceof type)) {
    return "The service is unavailable, and nothing was changed. Try again later.";
  }
  if (error instanceof ssc.FailedError) {
    return `The service failed, and ${error.hasCommitted ? "may have made a part of the change" : "nothing was changed"}.`;
  }
  return "An unexpected error occurred. Reload the page.";
}

/** Returns a clause about the `error` of a read. */
export function describeReadError(error: unknown): string {
  if (error instanceof UserError) return error.message;
  console.warn(error);
  const isCertified = [ssc.RejectedError, ssc.FailedError, ssc.DecodeError].some((type) => error instanceof type);
  return isCertified ? "the service is unavailable" : "the cluster does not answer";
}
