/** What the clients sent and got back in one round, the faults of that round, and the logs after it. */

import type { Behavior, Entry, Outcome, Position } from "./bindings/audit-service.js";

/** The ID of a transfer is that of its request plus an index below this. */
export const ID_STRIDE = 256;

export interface Answer {
  timeMs: number;
  /**
   * `Denied` is a refusal by every gateway, and the only outcome without a certificate. No rule permits `Unknown`.
   * `Withheld` tells a refused device that its idempotency key exists.
   */
  outcome: Outcome | "Expired" | "Withheld" | "Denied" | "Unknown";
  position?: Position | null;
  /** Why a request is `Rejected` or `Unknown`. */
  reason?: string;
  height?: number;
  /** `Retry` is a newly signed request with the same idempotency key. */
  source: "Original" | "Duplicate" | "Retry" | "Lookup";
}

/** The ways in which a device exceeds its delegation. */
export const DELEGATION_MISUSES = ["OutOfScope", "ReadOnly", "Forged", "TooLong", "Expired"] as const;

export type Intent =
  | { kind: "Update"; behavior: Behavior; transferCount: number; callers: string[]; isKeyed: boolean; isTimed: boolean }
  | { kind: "Read"; variant: "Anonymous" | "Signed" }
  | { kind: "Upgrade"; variant: "Command" | "Controller"; version: number }
  | { kind: "Revocation" }
  | { kind: "KeyReuse" }
  | { kind: "RefusedDevice"; variant: "NewKey" | "UsedKey" }
  | { kind: "DelegationMisuse"; variant: (typeof DELEGATION_MISUSES)[number] };

export type Operation = Intent & {
  id: number;
  service: number;
  /** A time before the request existed. */
  startMs: number;
  answers: Answer[];
};

export interface ServiceState {
  position: Position;
  balance: number;
  version: number;
}

export interface Service {
  name: string;
  group: number;
  /** The state at the end of the previous round. */
  initial: ServiceState;
  /** The entries after `initial.position`. */
  log: Entry[];
  /** The state that the read of the last entries returned. */
  final: Omit<ServiceState, "version">;
}

export interface Subscription {
  service: number;
  startIndex: number;
  events: { index: number; digest: number; timeMs: number }[];
  /** The ID of the operation that revoked it. A subscription without one lasts for the round. */
  revocationId?: number;
}

/** An interval throughout which more than f replicas of `group` were killed, paused or partitioned. */
export interface Outage {
  group: number;
  startMs: number;
  endMs: number;
}

/** The return of a replica with an empty or old data directory, or the start of a new member. */
export interface Recovery {
  replica: string;
  /** A height that a client had seen certified before. */
  acknowledgedHeight: number;
  /** Its height when it first reported the phase `serving`. */
  servingHeight: number;
  hasSynced: boolean;
}

/** A replacement or a key rotation, as one member of the next epoch reports it. */
export interface Handover {
  replica: string;
  oldEpoch: number;
  newEpoch: number;
  /** The exit code of the replaced member, if it was running. */
  oldMemberExitCode?: number | null;
}

/** The state of a member after a resize, an excusal, an upgrade or its removal. */
export interface Reconfiguration {
  replica: string;
  expected: Record<string, unknown>;
  actual: Record<string, unknown>;
}

export interface Drain {
  replica: string;
  /** Whether 2f + 1 other members were serving. */
  hasOtherQuorum: boolean;
  isAccepted: boolean;
  /** The phase after the command. */
  phase: string | undefined;
}

export interface RoundRecord {
  services: Service[];
  operations: Operation[];
  subscriptions: Subscription[];
  /** The responses of the honest gateways that did not verify. */
  verificationErrors: string[];
  faults: string[];
  outages: Outage[];
  recoveries: Recovery[];
  handovers: Handover[];
  reconfigurations: Reconfiguration[];
  /** The commands that were killed, each with its phase. */
  interruptions: string[];
  drains: Drain[];
  /** The logs of each restored cluster, and when the command that created its backup started. */
  restores: { backup: string; startMs: number; services: Service[] }[];
}

/** Returns the record of a round that starts where the logs of `services` end. */
export function createRecord(services: Service[]): RoundRecord {
  const continueService = ({ name, group, initial, log, final }: Service): Service => {
    const version = log.findLast((entry) => entry.kind === "Upgraded")?.version ?? initial.version;
    return { name, group, initial: { ...final, version }, log: [], final };
  };
  return {
    services: services.map(continueService),
    operations: [],
    subscriptions: [],
    verificationErrors: [],
    faults: [],
    outages: [],
    recoveries: [],
    handovers: [],
    reconfigurations: [],
    interruptions: [],
    drains: [],
    restores: [],
  };
}
