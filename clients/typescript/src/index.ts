/** The verifying client of subnet-service-computer. docs/typescript.md describes it. */

export { DecodeError, decodeHex, decodeText, encodeHex, encodeText } from "./bytes.js";
export * from "./cbor.js";
export * from "./client.js";
export * as codec from "./codec.js";
export type { Codec, Result } from "./codec.js";
export { type Delegation, type DelegationTerms, signDelegation } from "./delegation.js";
export * from "./errors.js";
export { type ClusterKeys, type Signer, SigningKey } from "./keys.js";
export type { CertifiedOutcome, FailureReason, Outcome, RejectionReason, UnknownReason } from "./outcome.js";
export { type PreparedRequest, routeService } from "./request.js";
export type { CertifiedEvent, SubscribeOptions, Subscription } from "./subscription.js";
export { verifyResponse } from "./verification.js";
