/** The random updates of the workload. */

import type { Behavior, Delivery, Transfer } from "./bindings/audit-service.js";
import type { Random } from "./random.js";

/** The open calls from one group to one service in a local cluster. It is small, so that bursts are refused. */
export const CREDIT_COUNT = 128;
export const LIFETIME_MS = 30_000;

export interface UpdatePlan {
  transfers: Transfer[];
  behavior: Behavior;
  timerDelayMs: number | null;
  paddingBytes: number;
  lifetimeMs: number;
  isFromDevice?: boolean;
  /** Submits the same signed request again after this delay, whether or not it has an answer. */
  duplicateDelayMs?: number;
  /** Gives it an idempotency key, and sends a new request with that key from the other signer after this delay. */
  retryDelayMs?: number;
  isLookedUp?: boolean;
}

const DELIVERY_WEIGHTS = { MissingMethod: 1, MissingService: 1, Deadline: 3, OneWay: 6, Awaited: 9 };
const BEHAVIOR_WEIGHTS = { Reply: 12, ReplyAfterSleep: 2, ReturnError: 2, Trap: 1, TrapAfterSleep: 1 };
const DELIVERIES = expandWeights<Delivery>(DELIVERY_WEIGHTS);
const BEHAVIORS = expandWeights<Behavior>(BEHAVIOR_WEIGHTS);

function expandWeights<T extends string>(weights: Record<T, number>): T[] {
  return (Object.keys(weights) as T[]).flatMap((key) => Array<T>(weights[key]).fill(key));
}

/** Returns an update that awaits a reply from each of `callees`. */
export function buildProbe(callees: string[], lifetimeMs = LIFETIME_MS): UpdatePlan {
  const transfers = callees.map((callee): Transfer => ({
    callee,
    forwarder: null,
    amount: 1,
    delivery: "Awaited",
    behavior: "Reply",
  }));
  return { transfers, behavior: "Reply", timerDelayMs: null, paddingBytes: 0, lifetimeMs };
}

export function generatePlan(random: Random, callees: string[]): UpdatePlan {
  const burstCallee = random.drawOneIn(50) ? random.drawElement(callees) : undefined;
  const generateTransfer = (): Transfer => {
    const delivery = random.drawElement(DELIVERIES);
    // A one-way call has no response that could trigger a refund.
    const behavior = delivery === "OneWay" ? "Reply" : random.drawElement(BEHAVIORS);
    return {
      callee: burstCallee ?? random.drawElement(callees),
      forwarder: delivery !== "OneWay" && !burstCallee && random.drawOneIn(3) ? random.drawElement(callees) : null,
      amount: 1 + random.drawInteger(999),
      delivery,
      behavior,
    };
  };
  return {
    transfers: Array.from({ length: burstCallee ? CREDIT_COUNT + 10 : random.drawInteger(4) }, generateTransfer),
    behavior: random.drawElement(BEHAVIORS),
    timerDelayMs: random.drawOneIn(10) ? random.drawInteger(2000) : null,
    paddingBytes: random.drawInteger(4096),
    lifetimeMs: random.drawOneIn(5) ? random.drawInteger(100) : LIFETIME_MS,
    isFromDevice: random.drawOneIn(3),
    duplicateDelayMs: random.drawOneIn(5) ? random.drawInteger(200) : undefined,
    retryDelayMs: random.drawOneIn(6) ? random.drawInteger(200) : undefined,
    isLookedUp: random.drawOneIn(10),
  };
}

/** Returns whether the latency of `plan` is that of the platform alone: it has no sleep and no burst. */
export function isTimedPlan({ behavior, transfers, lifetimeMs }: UpdatePlan): boolean {
  const behaviors = [behavior, ...transfers.map((transfer) => transfer.behavior)];
  return lifetimeMs === LIFETIME_MS && transfers.length < CREDIT_COUNT && !behaviors.some((it) => it.endsWith("Sleep"));
}
