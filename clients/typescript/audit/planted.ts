/** Tests the checker: each mutation plants one violation in a correct record. */

import type { Entry, EntryKind, Outcome, Response } from "./bindings/audit-service.js";
import { RULES, type Rule, checkRecord } from "./checker.js";
import { ID_STRIDE, type Operation, type RoundRecord } from "./record.js";

/** These rules have evidence only if the audit injects the faults. */
const FAULT_RULES: Rule[] = ["Quorum", "Isolation", "CatchUp", "Handover", "Reconfiguration", "Drain", "Backup"];

/** Changes a record and restores it, which is faster than a copy. */
class Editor {
  private readonly restorations: (() => void)[] = [];

  constructor(readonly record: RoundRecord) {}

  /** Throws if the record lacks `target`, so a run that misses a case cannot pass. */
  changeFields<T extends object>(target: T | undefined, getChanges: (target: T) => Partial<T>): void {
    if (!target) throw new Error("the record has no such case");
    const original = { ...target };
    this.restorations.unshift(() => Object.assign(target, original));
    Object.assign(target, getChanges(target));
  }

  restoreRecord(): void {
    this.restorations.forEach((restore) => restore());
  }

  findEntry(kind: EntryKind, predicate: (entry: Entry) => boolean = () => true): Entry | undefined {
    return this.record.services.flatMap(({ log }) => log).find((entry) => entry.kind === kind && predicate(entry));
  }

  findReply(): Entry | undefined {
    return this.findEntry("Resolved", ({ response }) => response?.outcome === "Replied");
  }

  /** Returns the response to a forwarded transfer. */
  findTailResponse(outcome: Outcome): Response | undefined {
    const isMatch = ({ response }: Entry) => response?.outcome === outcome && !!response.forwarder_position;
    return this.findEntry("Resolved", isMatch)?.response ?? undefined;
  }

  findOperation(kind: Operation["kind"], predicate: (operation: Operation) => boolean = () => true) {
    return this.record.operations.findLast((operation) => {
      return operation.kind === kind && operation.answers[0]?.outcome !== "Expired" && predicate(operation);
    });
  }

  findUpdate(isKeyed = false): Operation | undefined {
    return this.findOperation(
      "Update",
      (it) => it.kind === "Update" && it.isKeyed === isKeyed && it.behavior === "Reply",
    );
  }

  findStart(isKeyed = false): Entry | undefined {
    const id = this.findUpdate(isKeyed)?.id;
    return this.findEntry("Started", (entry) => entry.id === id);
  }

  /** Returns two calls from one service to another, in the order in which they ran. */
  findCallPair(): Entry[] {
    for (const { log } of this.record.services) {
      const firstCalls = new Map<string | null, Entry>();
      for (const entry of log.filter(({ kind }) => kind === "Received")) {
        const first = firstCalls.get(entry.caller);
        if (first) return [first, entry];
        firstCalls.set(entry.caller, entry);
      }
    }
    return [];
  }

  /** Replaces `entry` in its log with the result of `getReplacements`. */
  replaceEntry(entry: Entry | undefined, getReplacements: (entry: Entry) => Entry[]): void {
    const service = this.record.services.find(({ log }) => log.includes(entry!));
    this.changeFields(service, ({ log }) => ({
      log: log.toSpliced(log.indexOf(entry!), 1, ...getReplacements(entry!)),
    }));
  }

  repeatEntry(entry: Entry | undefined, changes: Partial<Entry> = {}): void {
    this.replaceEntry(entry, (entry) => [entry, { ...entry, ...changes }]);
  }

  removeEntry(entry: Entry | undefined): void {
    this.replaceEntry(entry, () => []);
  }
}

type Mutation = [name: string, rule: Rule, plantViolation: (editor: Editor) => void];

const MUTATIONS: Mutation[] = [
  ["an acknowledged update is lost", "Durability", (it) => it.removeEntry(it.findStart())],
  [
    "a read returns a fork",
    "Durability",
    (it) =>
      it.changeFields(it.findOperation("Read")?.answers[0]?.position ?? undefined, ({ digest }) => ({
        digest: digest + 1,
      })),
  ],
  [
    "the log does not continue that of the previous round",
    "Durability",
    (it) => it.changeFields(it.record.services[0]?.initial.position, ({ digest }) => ({ digest: digest + 1 })),
  ],
  [
    "a reply does not verify",
    "Certification",
    (it) => it.changeFields(it.record, () => ({ verificationErrors: [""] })),
  ],
  ["a request runs twice", "AtMostOnce", (it) => it.repeatEntry(it.findStart())],
  ["a request of an earlier round runs again", "AtMostOnce", (it) => it.repeatEntry(it.findStart(), { id: 0 })],
  ["a call runs twice", "AtMostOnce", (it) => it.repeatEntry(it.findEntry("Received"))],
  ["a forwarder runs twice", "AtMostOnce", (it) => it.repeatEntry(it.findEntry("Forwarded"))],
  ["the transaction of a forwarder is lost", "Durability", (it) => it.removeEntry(it.findEntry("Forwarded"))],
  [
    "the rejection of a tail call becomes that of its forwarder",
    "Durability",
    (it) => it.changeFields(it.findTailResponse("Rejected"), () => ({ forwarder_position: null })),
  ],
  [
    "a tail call has the result of another call",
    "Durability",
    (it) =>
      it.changeFields(it.findTailResponse("Replied")?.position ?? undefined, ({ length }) => ({ length: length + 1 })),
  ],
  ["a timer fires twice", "AtMostOnce", (it) => it.repeatEntry(it.findEntry("TimerFired"))],
  ["an upgrade runs twice", "AtMostOnce", (it) => it.repeatEntry(it.findEntry("Upgraded"))],
  ["a timer never fires", "OneResponse", (it) => it.removeEntry(it.findEntry("TimerFired"))],
  ["a call has two responses", "OneResponse", (it) => it.repeatEntry(it.findReply())],
  ["a call has no response", "OneResponse", (it) => it.removeEntry(it.findReply())],
  [
    "a one-way call is dropped",
    "OneResponse",
    (it) => {
      const id = it.findEntry("Sent", ({ transfer }) => transfer?.delivery === "OneWay")?.id;
      it.removeEntry(it.findEntry("Received", (entry) => entry.id === id));
    },
  ],
  [
    "a request has two outcomes",
    "OneResponse",
    (it) =>
      it.changeFields(it.findUpdate(), ({ answers }) => ({
        answers: [...answers, { ...answers[0]!, outcome: "Expired" as const }],
      })),
  ],
  [
    "an expired request ran",
    "NeverRan",
    (it) => it.changeFields(it.findUpdate()?.answers[0], () => ({ outcome: "Expired" as const })),
  ],
  [
    "a rejected call ran",
    "NeverRan",
    (it) => it.changeFields(it.findReply()?.response ?? undefined, () => ({ outcome: "Rejected" as const })),
  ],
  [
    "a refused call ran",
    "NeverRan",
    (it) => {
      const id = it.findReply()?.id;
      it.changeFields(
        it.findEntry("Sent", (entry) => entry.id === id),
        () => ({ kind: "Refused" as const, transfer: null }),
      );
    },
  ],
  ["a transaction commits without one of its calls", "Atomicity", (it) => it.removeEntry(it.findEntry("Sent"))],
  [
    "a discarded transaction sends a call",
    "Atomicity",
    (it) => {
      const id = it.findOperation("Update", ({ answers }) => answers[0]?.outcome === "Failed")?.id;
      it.repeatEntry(id ? it.findEntry("Sent") : undefined, { id: id! + ID_STRIDE - 1 });
    },
  ],
  [
    "load rejects a request",
    "CorrectResponse",
    (it) => it.changeFields(it.findUpdate()?.answers[0], () => ({ outcome: "Rejected" as const })),
  ],
  [
    "money appears",
    "Conservation",
    (it) => it.changeFields(it.record.services[0]?.final, ({ balance }) => ({ balance: balance + 1 })),
  ],
  [
    "a call overtakes another",
    "Order",
    (it) => {
      const [first, second] = it.findCallPair();
      it.removeEntry(first);
      it.replaceEntry(second, (second) => [second, first!]);
    },
  ],
  [
    "a read is stale",
    "Freshness",
    (it) => {
      const read = it.findOperation("Read");
      it.changeFields(read?.answers[0], () => ({ position: it.record.services[read!.service]!.initial.position }));
    },
  ],
  [
    "a group commits without quorum",
    "Quorum",
    (it) => it.changeFields(it.record.outages[0], () => ({ endMs: Infinity })),
  ],
  [
    "an outage stops other groups",
    "Isolation",
    (it) => it.changeFields(it.record.outages[0], ({ startMs }) => ({ endMs: startMs })),
  ],
  [
    "a replica serves old state",
    "CatchUp",
    (it) => it.changeFields(it.record.recoveries[0], () => ({ servingHeight: 0 })),
  ],
  [
    "an invocation resumes on a new module",
    "Upgrade",
    (it) => it.changeFields(it.findReply(), ({ version }) => ({ version: version + 1 })),
  ],
  [
    "an upgrade has no effect",
    "Upgrade",
    (it) => it.changeFields(it.findEntry("Upgraded"), ({ version }) => ({ version: version + 1 })),
  ],
  ["a retry with the same key runs again", "Idempotency", (it) => it.repeatEntry(it.findStart(true))],
  [
    "a retry with the same key has another outcome",
    "Idempotency",
    (it) =>
      it.changeFields(it.findUpdate(true), ({ answers }) => ({
        answers: [...answers, { timeMs: Infinity, outcome: "Failed" as const, source: "Retry" as const }],
      })),
  ],
  [
    "a second device does not get the outcome",
    "Idempotency",
    (it) =>
      it.changeFields(it.findUpdate(true), ({ answers }) => ({
        callers: [it.findStart(true)!.caller!, "0".repeat(16)],
        answers: [answers[0]!, { timeMs: Infinity, outcome: "Withheld" as const, source: "Retry" as const }],
      })),
  ],
  [
    "a key is accepted with another argument",
    "Idempotency",
    (it) => it.changeFields(it.findOperation("KeyReuse")?.answers[0], () => ({ reason: "NoSuchMethod" })),
  ],
  [
    "a refused device learns whether it has guessed an argument",
    "Delegation",
    (it) =>
      it.changeFields(it.findOperation("RefusedDevice")?.answers[0], () => ({
        outcome: "Rejected" as const,
        reason: "IdempotencyKeyReused",
      })),
  ],
  ["a request runs as another user", "Identity", (it) => it.changeFields(it.findStart(), () => ({ caller: "" }))],
  [
    "a call names another service",
    "Identity",
    (it) => it.changeFields(it.findEntry("Received"), () => ({ caller: "" })),
  ],
  [
    "a device exceeds its delegation",
    "Delegation",
    (it) => {
      const id = it.findOperation("DelegationMisuse")?.id;
      it.repeatEntry(id ? it.findStart() : undefined, { id });
    },
  ],
  [
    "an event is omitted",
    "Events",
    (it) =>
      it.changeFields(it.record.subscriptions[0], ({ events }) => ({
        events: [...events.toSpliced(1, 1), events.at(-1)!],
      })),
  ],
  [
    "an event is altered",
    "Events",
    (it) => it.changeFields(it.record.subscriptions[0]?.events[0], ({ digest }) => ({ digest: digest + 1 })),
  ],
  [
    "the newest event never arrives",
    "Events",
    (it) => it.changeFields(it.record.subscriptions[0], ({ events }) => ({ events: events.slice(0, -1) })),
  ],
  [
    "a revoked subscriber gets later events",
    "Revocation",
    (it) => {
      const revoked = it.record.subscriptions.find(({ revocationId }) => revocationId !== undefined);
      const complete = it.record.subscriptions.find(({ service }) => service === revoked?.service);
      it.changeFields(revoked, () => ({ startIndex: complete!.startIndex, events: complete!.events }));
    },
  ],
  [
    "a handover keeps the old key",
    "Handover",
    (it) => it.changeFields(it.record.handovers[0], ({ oldEpoch }) => ({ newEpoch: oldEpoch })),
  ],
  [
    "a member misses a resize",
    "Reconfiguration",
    (it) =>
      it.changeFields(it.record.reconfigurations.find(({ actual }) => actual.groupSize)?.actual, () => ({
        groupSize: 1,
      })),
  ],
  [
    "a removed member keeps its share",
    "Reconfiguration",
    (it) =>
      it.changeFields(it.record.reconfigurations.find(({ actual }) => actual.exitCode)?.actual, () => ({
        hasShare: true,
      })),
  ],
  [
    "a drain endangers the quorum",
    "Drain",
    (it) =>
      it.changeFields(
        it.record.drains.find(({ hasOtherQuorum }) => !hasOtherQuorum),
        () => ({ isAccepted: true, phase: "draining" }),
      ),
  ],
  [
    "an update without a key expires as a retry",
    "Idempotency",
    (it) =>
      it.changeFields(it.findUpdate(), ({ answers }) => ({
        answers: answers.map((answer) => ({ ...answer, reason: "RetryExpired" })),
      })),
  ],
  [
    "a backup lacks an acknowledged update",
    "Backup",
    (it) =>
      it.changeFields(it.record.restores[0], ({ services }) => ({
        startMs: Infinity,
        services: services.map((service) => ({ ...service, log: [], final: service.initial })),
      })),
  ],
  [
    "a backup has a later state of one service",
    "Backup",
    (it) =>
      it.changeFields(it.record.restores[0], () => ({
        startMs: 0,
        services: it.record.services.map((service, index) =>
          index > 0 ? { ...service, log: [], final: service.initial } : service,
        ),
      })),
  ],
];

/** Returns the number of planted violations, or throws if the checker misses one or a rule has none. */
export function checkPlantedViolations(record: RoundRecord, hasInjectedFaults: boolean): number {
  const untestedRule = RULES.find((rule) => !MUTATIONS.some((mutation) => mutation[1] === rule));
  if (untestedRule) throw new Error(`the rule ${untestedRule} has no planted violation`);
  const mutations = MUTATIONS.filter(([, rule]) => hasInjectedFaults || !FAULT_RULES.includes(rule));
  for (const [name, rule, plantViolation] of mutations) {
    const editor = new Editor(record);
    try {
      plantViolation(editor);
    } catch (cause) {
      throw new Error(`cannot plant the violation "${name}"`, { cause });
    }
    const isCaught = checkRecord(record).some((violation) => violation.rule === rule);
    editor.restoreRecord();
    if (!isCaught) throw new Error(`the rule ${rule} missed the planted violation "${name}"`);
  }
  // A mutation that stayed in the record could have made a later one pass.
  if (checkRecord(record).length > 0) throw new Error("a planted violation was not removed");
  return mutations.length;
}
