/** Checks the record of a round against the promises. It is a pure function of the record. */

import { isDeepStrictEqual } from "node:util";

import type { Behavior, Entry, EntryKind, Outcome, Position } from "./bindings/audit-service.js";
import { type Answer, ID_STRIDE, type Operation, type RoundRecord, type Service } from "./record.js";

/** The rules of clients/typescript/audit/README.md. */
export const RULES = [
  "Durability",
  "Certification",
  "AtMostOnce",
  "OneResponse",
  "NeverRan",
  "Atomicity",
  "CorrectResponse",
  "Conservation",
  "Order",
  "Freshness",
  "Quorum",
  "Isolation",
  "CatchUp",
  "Upgrade",
  "Idempotency",
  "Identity",
  "Delegation",
  "Events",
  "Revocation",
  "Handover",
  "Reconfiguration",
  "Drain",
  "Backup",
] as const;

export type Rule = (typeof RULES)[number];

export interface Violation {
  rule: Rule;
  evidence: unknown[];
}

/** An entry with its location. `length` is that of the log up to and including it. */
interface Occurrence {
  service: number;
  length: number;
  entry: Entry;
}

/** The entries that have one ID. */
type Trace = Partial<Record<"run" | "sent" | "forwarded" | "resolved" | "timerSet" | "timerFired", Occurrence>>;

const TRACE_FIELDS: Record<EntryKind, keyof Trace> = {
  Started: "run",
  Upgraded: "run",
  Revoked: "run",
  Received: "run",
  Sent: "sent",
  Refused: "sent",
  Forwarded: "forwarded",
  Resolved: "resolved",
  TimerSet: "timerSet",
  TimerFired: "timerFired",
};

const EXPECTED_OUTCOMES: Record<Behavior, Outcome> = {
  Reply: "Replied",
  ReplyAfterSleep: "Replied",
  ReturnError: "ReturnedError",
  Trap: "Failed",
  TrapAfterSleep: "FailedAfterCommit",
};

export function checkRecord(record: RoundRecord): Violation[] {
  return new Checker(record).checkRules();
}

function hasCommitted(outcome: Answer["outcome"] | undefined): boolean {
  return outcome === "Replied" || outcome === "FailedAfterCommit";
}

/** Returns the answers that describe the operation. Under an idempotency key, `Expired` describes only one request. */
function listFinalAnswers(operation: Operation): Answer[] {
  const unexpired = operation.answers.filter(({ outcome }) => outcome !== "Expired");
  if (operation.kind !== "Update" || !operation.isKeyed || unexpired.length === 0) return operation.answers;
  return unexpired;
}

function getDigest({ initial, log }: Service, length: number): number | undefined {
  return length === initial.position.length
    ? initial.position.digest
    : log[length - initial.position.length - 1]?.digest;
}

class Checker {
  private readonly violations: Violation[] = [];
  private readonly traces = new Map<number, Trace>();
  private readonly operations: Map<number, Operation>;
  private readonly serviceIndices: Map<string, number>;

  constructor(private readonly record: RoundRecord) {
    this.operations = new Map(record.operations.map((operation) => [operation.id, operation]));
    this.serviceIndices = new Map(record.services.map(({ name }, index) => [name, index]));
  }

  checkRules(): Violation[] {
    const { operations, verificationErrors } = this.record;
    this.checkLogs(operations);
    this.requireRule("Certification", verificationErrors.length === 0, verificationErrors);
    this.checkFreshness();
    this.checkSubscriptions();
    this.checkOutages();
    this.checkMembers();
    this.checkRestores();
    return this.violations;
  }

  /** Checks the logs against each other, and against the answers of `operations`. */
  private checkLogs(operations: Operation[]): void {
    this.buildTraces();
    operations.forEach((operation) => this.checkOperation(operation));
    this.traces.forEach((trace, id) => this.checkTrace(id, trace));
    this.record.services.forEach((service) => this.checkLog(service));
    const totalBalance = this.record.services.reduce((sum, { final }) => sum + final.balance, 0);
    this.requireRule("Conservation", totalBalance === 0, { totalBalance });
  }

  /** A restored cluster finishes all that it has started, and is bound by the answers from before its backup. */
  private checkRestores(): void {
    for (const { backup, startMs, services } of this.record.restores) {
      const checker = new Checker({ ...this.record, services });
      checker.checkLogs(
        this.record.operations.filter(({ answers }) => answers.every(({ timeMs }) => timeMs < startMs)),
      );
      checker.violations.forEach((violation) => this.requireRule("Backup", false, backup, violation));
    }
  }

  private requireRule(rule: Rule, isKept: boolean, ...evidence: unknown[]): void {
    if (!isKept) this.violations.push({ rule, evidence });
  }

  private buildTraces(): void {
    for (const [service, { initial, log }] of this.record.services.entries()) {
      for (const [index, entry] of log.entries()) {
        const [trace, field] = [this.traces.get(entry.id) ?? {}, TRACE_FIELDS[entry.kind]];
        const occurrence = { service, length: initial.position.length + index + 1, entry };
        const operation = this.operations.get(entry.id);
        const isKeyed = field === "run" && operation?.kind === "Update" && operation.isKeyed;
        const rule = field === "resolved" ? "OneResponse" : isKeyed ? "Idempotency" : "AtMostOnce";
        this.requireRule(rule, !trace[field], trace[field], occurrence);
        trace[field] = occurrence;
        this.traces.set(entry.id, trace);
      }
    }
  }

  private checkOperation(operation: Operation): void {
    const answers = listFinalAnswers(operation);
    const [answer, run] = [answers[0], this.traces.get(operation.id)?.run];
    if (!answer) return this.requireRule("OneResponse", false, operation);
    const { outcome, position } = answer;
    const isUnanimous = answers.every((other) => other.outcome === outcome && isSamePosition(other.position, position));
    // The same signed request has one outcome, with or without a key.
    const ownOutcomes = new Set(operation.answers.filter((it) => it.source !== "Retry").map((it) => it.outcome));
    this.requireRule("OneResponse", ownOutcomes.size === 1, operation);
    this.requireRule(
      answers.some((it) => it.source === "Retry") ? "Idempotency" : "OneResponse",
      isUnanimous,
      operation,
    );
    const hasKey = operation.kind === "Update" && operation.isKeyed;
    this.requireRule("Idempotency", hasKey || operation.answers.every((it) => it.reason !== "RetryExpired"), operation);
    const requireOutcome = (rule: Rule, isExpected: boolean) =>
      this.requireRule(rule, isExpected || outcome === "Expired", operation);

    switch (operation.kind) {
      case "Read": {
        const digest = position ? getDigest(this.record.services[operation.service]!, position.length) : undefined;
        return this.requireRule("Durability", digest === position?.digest, operation, { digest });
      }
      case "Update":
        requireOutcome("CorrectResponse", outcome === EXPECTED_OUTCOMES[operation.behavior]);
        this.requireRule("Identity", !run || operation.callers.includes(run.entry.caller!), operation, run);
        for (let index = 1; run && index <= operation.transferCount; index++) {
          this.requireRule("Atomicity", !!this.traces.get(operation.id + index)?.sent, operation, { index });
        }
        break;
      case "Upgrade":
        requireOutcome("CorrectResponse", outcome === "Replied" || outcome === "Refused");
        this.requireRule("Upgrade", !run || run.entry.version === operation.version, operation, run);
        break;
      case "Revocation":
        requireOutcome("CorrectResponse", outcome === "Replied");
        break;
      case "KeyReuse":
        requireOutcome("Idempotency", answer.reason === "IdempotencyKeyReused");
        break;
      case "RefusedDevice":
        requireOutcome(
          "Delegation",
          operation.variant === "UsedKey" ? outcome === "Withheld" : answer.reason === "NotAuthorized",
        );
        break;
      case "DelegationMisuse":
        requireOutcome("Delegation", outcome === "Denied" || outcome === "Rejected");
        this.requireRule("Delegation", !run, operation, run);
    }
    this.checkEffect(answer, operation.service, run, operation);
  }

  /** Checks that the entry `run` exists exactly if the response says that the request or call committed. */
  private checkEffect(
    { outcome, position }: Pick<Answer, "outcome" | "position">,
    service: number | undefined,
    run: Occurrence | undefined,
    subject: unknown,
  ): void {
    if (!hasCommitted(outcome)) return this.requireRule("NeverRan", !run, subject, run);
    const isAtPosition = !position || isSamePosition(position, getPosition(run));
    this.requireRule("Durability", !!run && run.service === service && isAtPosition, subject, run);
  }

  private checkTrace(id: number, trace: Trace): void {
    const { run, sent, forwarded, resolved, timerSet, timerFired } = trace;
    const requestId = id - (id % ID_STRIDE);
    // An entry of no request of this round repeats one of an earlier round.
    this.requireRule("AtMostOnce", this.operations.has(requestId), trace);
    this.requireRule("Atomicity", !!this.traces.get(requestId)?.run, trace);
    this.requireRule("OneResponse", !timerSet === !timerFired, trace);
    const transfer = sent?.entry.transfer;
    if (!transfer) {
      // The call was refused, or the transaction that sent it was discarded.
      return this.requireRule("NeverRan", run?.entry.kind !== "Received" && !forwarded && !resolved, trace);
    }
    const getName = (occurrence?: Occurrence) => (occurrence ? this.record.services[occurrence.service]!.name : null);
    this.requireRule("Identity", !forwarded || forwarded.entry.caller === getName(sent), trace);
    this.requireRule("Identity", !run || run.entry.caller === getName(forwarded ?? sent), trace);
    const [callee, response] = [this.serviceIndices.get(transfer.callee), resolved?.entry.response];
    if (transfer.delivery === "OneWay") return this.requireRule("OneResponse", run?.service === callee, trace);
    if (!resolved || !response) return this.requireRule("OneResponse", false, trace);
    const isMissing = transfer.delivery === "MissingMethod" || transfer.delivery === "MissingService";
    const isLate = transfer.delivery === "Deadline" && response.outcome === "Rejected";
    const expectedOutcome = isMissing || isLate ? "Rejected" : EXPECTED_OUTCOMES[transfer.behavior];
    const refusal = forwarded?.entry.response?.outcome;
    this.requireRule("CorrectResponse", response.outcome === (refusal ?? expectedOutcome), trace);
    // The forwarder commits, and its value arrives, with every outcome of its tail call.
    const hasValue = isSamePosition(response.forwarder_position, getPosition(forwarded));
    this.requireRule("Durability", hasValue && getName(forwarded) === transfer.forwarder, trace);
    this.requireRule("Upgrade", resolved.entry.version === sent.entry.version, trace);
    this.checkEffect(response, callee, run, trace);
  }

  /** Checks the hash chain, the order of calls, the module versions and the balance. */
  private checkLog({ name, initial, log, final }: Service): void {
    const lastSentLengths = new Map<number, number>();
    let [{ version, balance }, { digest }] = [initial, initial.position];
    for (const entry of log) {
      const expectedDigest = Math.imul(((digest << 13) | (digest >>> 19)) ^ entry.id, 0x9e3779b1) >>> 0;
      this.requireRule("Durability", entry.digest === expectedDigest, name, entry, { expectedDigest });
      digest = entry.digest;
      const { sent, forwarded } = this.traces.get(entry.id)!;
      const amount = sent?.entry.transfer?.amount ?? 0;
      if (entry.kind === "Resolved") {
        if (!hasCommitted(entry.response?.outcome)) balance += amount;
        continue;
      }
      if (entry.kind === "Upgraded") version = entry.version;
      if (entry.kind === "Sent") balance -= amount;
      if (entry.kind === "Received") balance += amount;
      const call = entry.kind === "Received" ? (forwarded ?? sent) : entry.kind === "Forwarded" ? sent : undefined;
      if (call) {
        const lastSentLength = lastSentLengths.get(call.service) ?? 0;
        this.requireRule("Order", lastSentLength <= call.length, name, call, { lastSentLength });
        lastSentLengths.set(call.service, call.length);
      }
      this.requireRule("Upgrade", entry.version === version, name, entry, { version });
    }
    const position = { length: initial.position.length + log.length, digest };
    this.requireRule("Durability", isSamePosition(position, final.position), name, position, final);
    this.requireRule("Conservation", balance === final.balance, name, { balance }, final);
  }

  /** Checks that each operation follows every log prefix that any client knew at its start. */
  private checkFreshness(): void {
    const { services, operations, subscriptions } = this.record;
    type Step = { timeMs: number; service: number; length: number; observer?: Operation };
    const steps: Step[] = [];
    for (const { service, events } of subscriptions) {
      for (const { timeMs, index } of events) steps.push({ timeMs, service, length: index + 1 });
    }
    for (const operation of operations) {
      const [{ service, startMs }, answer] = [operation, listFinalAnswers(operation)[0]];
      const run = this.traces.get(operation.id)?.run;
      const length = operation.kind === "Read" ? answer?.position?.length : run?.length;
      if (!answer || length === undefined) continue;
      steps.push({ timeMs: startMs, service, length: run ? length - 1 : length, observer: operation });
      steps.push({ timeMs: answer.timeMs, service, length });
      for (let index = 1; operation.kind === "Update" && index <= operation.transferCount; index++) {
        const { run, forwarded, resolved } = this.traces.get(operation.id + index) ?? {};
        for (const occurrence of resolved ? [resolved, forwarded ?? resolved, run ?? resolved] : []) {
          steps.push({ timeMs: answer.timeMs, service: occurrence.service, length: occurrence.length });
        }
      }
    }
    const knownLengths = services.map(({ initial }) => initial.position.length);
    for (const { service, length, observer } of steps.sort((left, right) => left.timeMs - right.timeMs)) {
      const knownLength = knownLengths[service]!;
      if (observer) this.requireRule("Freshness", length >= knownLength, observer, { length, knownLength });
      else knownLengths[service] = Math.max(knownLength, length);
    }
  }

  private checkSubscriptions(): void {
    for (const { events, ...subscription } of this.record.subscriptions) {
      const { startIndex, revocationId } = subscription;
      const [service, endIndex] = [this.record.services[subscription.service]!, startIndex + events.length];
      const wrongEvent = events.find(({ index, digest }, offset) => {
        return index !== startIndex + offset || digest !== getDigest(service, index + 1);
      });
      this.requireRule("Events", !wrongEvent, subscription, wrongEvent);
      if (revocationId === undefined) {
        this.requireRule(
          "Events",
          endIndex === service.final.position.length,
          subscription,
          { endIndex },
          service.final,
        );
      } else {
        const revocation = this.traces.get(revocationId)?.run;
        this.requireRule(
          "Revocation",
          !!revocation && endIndex < revocation.length,
          subscription,
          { endIndex },
          revocation,
        );
      }
    }
  }

  private checkOutages(): void {
    const { services, operations, outages } = this.record;
    for (const outage of outages) {
      const idleGroups = new Set(services.map(({ group }) => group).filter((group) => group !== outage.group));
      for (const operation of operations.filter(({ startMs }) => startMs > outage.startMs)) {
        const { group } = services[operation.service]!;
        for (const { outcome } of operation.answers.filter(({ timeMs }) => timeMs < outage.endMs)) {
          // An upgrade that has not run may have its outcome from the group of the controller.
          const isCertifiedByGroup = operation.kind === "Upgrade" ? outcome === "Replied" : outcome !== "Denied";
          this.requireRule("Quorum", group !== outage.group || !isCertifiedByGroup, outage, operation);
          if (operation.kind === "Update" && outcome === "Replied") idleGroups.delete(group);
        }
      }
      this.requireRule("Isolation", idleGroups.size === 0, outage, [...idleGroups]);
    }
  }

  private checkMembers(): void {
    const { recoveries, handovers, reconfigurations, drains } = this.record;
    for (const recovery of recoveries) {
      this.requireRule("CatchUp", recovery.servingHeight >= recovery.acknowledgedHeight, recovery);
    }
    for (const handover of handovers) {
      const { oldEpoch, newEpoch, oldMemberExitCode = 1 } = handover;
      this.requireRule("Handover", newEpoch === oldEpoch + 1 && oldMemberExitCode === 1, handover);
    }
    for (const reconfiguration of reconfigurations) {
      const { expected, actual } = reconfiguration;
      this.requireRule("Reconfiguration", isDeepStrictEqual(actual, expected), reconfiguration);
    }
    for (const drain of drains) {
      const { hasOtherQuorum, isAccepted, phase } = drain;
      this.requireRule("Drain", isAccepted === hasOtherQuorum && isAccepted === (phase === "draining"), drain);
    }
  }
}

function getPosition(occurrence: Occurrence | undefined): Position | undefined {
  return occurrence && { length: occurrence.length, digest: occurrence.entry.digest };
}

function isSamePosition(left: Position | null | undefined, right: Position | null | undefined): boolean {
  return left?.length === right?.length && left?.digest === right?.digest;
}
