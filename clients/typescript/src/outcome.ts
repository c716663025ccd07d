/** What a group certifies about a request. */

import { type Reader, decodeText } from "./bytes.js";

const REJECTION_REASONS = [
  "NoSuchService",
  "NoSuchMethod",
  "DeadlinePassed",
  "NotAuthorized",
  "InvalidModule",
  "NoSuchModule",
  "InvalidRequest",
  "IdempotencyKeyReused",
  "Conflict",
  "IncompatibleSchema",
  "ServicePaused",
] as const;
const FAILURE_REASONS = ["Trapped", "OutOfFuel", "LimitExceeded", "StorageFull", "Aborted", "OutcomeUnknown"] as const;
const UNKNOWN_REASONS = [
  "NotReceived",
  "RetentionPassed",
  "ExpiryTooLate",
  "Replayed",
  "Overloaded",
  "LookupExpired",
  "OutcomeWithheld",
  "RetryExpired",
  "ServiceMoving",
  "HttpQuotaExceeded",
] as const;

export type RejectionReason = (typeof REJECTION_REASONS)[number];
export type FailureReason = (typeof FAILURE_REASONS)[number];
export type UnknownReason = (typeof UNKNOWN_REASONS)[number];

/** The group to ask about the services whose names have hashes in an inclusive range. */
export interface Route {
  group: number;
  firstHash: bigint;
  lastHash: bigint;
}

/** The `RequestOutcome` of docs/protocol.md. `value` is CBOR. */
export type Outcome =
  | { kind: "replied"; value: Uint8Array }
  | { kind: "rejected"; reason: RejectionReason; message: string }
  | { kind: "failed"; reason: FailureReason; hasCommitted: boolean; message: string }
  | { kind: "expired" }
  | { kind: "pending" }
  | { kind: "unknown"; reason: UnknownReason }
  | { kind: "moved"; route: Route };

/** An outcome whose certificate and proof are verified, and the block that certified it. */
export type CertifiedOutcome = Outcome & { group: number; height: number; timeMs: number };

export function readOutcome(reader: Reader): Outcome {
  const kind = reader.readVariant(["completed", "expired", "pending", "unknown", "moved"] as const);
  if (kind === "moved") {
    return { kind, route: { group: reader.readUint(), firstHash: reader.readUint64(), lastHash: reader.readUint64() } };
  }
  if (kind === "completed") return readCallOutcome(reader);
  return kind === "unknown" ? { kind, reason: reader.readVariant(UNKNOWN_REASONS) } : { kind };
}

function readCallOutcome(reader: Reader): Outcome {
  const kind = reader.readVariant(["replied", "rejected", "failed"] as const);
  switch (kind) {
    case "replied":
      return { kind, value: reader.readBytes() };
    case "rejected":
      return { kind, reason: reader.readVariant(REJECTION_REASONS), message: decodeText(reader.readBytes()) };
    case "failed": {
      const [reason, hasCommitted] = [reader.readVariant(FAILURE_REASONS), reader.readVariant([false, true])];
      return { kind, reason, hasCommitted, message: decodeText(reader.readBytes()) };
    }
  }
}
