/** Counts the cases that a run reached, and fails a run that missed one. */

import { FAULTS } from "./faults.js";
import type { Options } from "./options.js";
import { DELEGATION_MISUSES, ID_STRIDE, type RoundRecord } from "./record.js";

const OUTCOMES = ["Replied", "ReturnedError", "Failed", "FailedAfterCommit"];
const OPERATION_CASES = [
  ...[...OUTCOMES, "Expired"].map((outcome) => `Update ${outcome}`),
  ...["Duplicate", "Retry", "Lookup"].map((source) => `Update ${source}`),
  ...["Read Anonymous", "Read Signed", "Upgrade Command", "Upgrade Controller", "Revocation", "KeyReuse"],
  ...["RefusedDevice NewKey", "RefusedDevice UsedKey"],
  ...DELEGATION_MISUSES.map((misuse) => `DelegationMisuse ${misuse}`),
  ...[...OUTCOMES, "Rejected"].map((outcome) => `Call ${outcome}`),
  ...[...OUTCOMES, "Rejected"].map((outcome) => `Tail call ${outcome}`),
  ...["Awaited", "OneWay", "Deadline", "MissingMethod", "MissingService"].map((delivery) => `Call ${delivery}`),
  ...["Call resumed after an upgrade", "Update from a device", "Timer", "Event"],
];
/** Only a local cluster is known to have few credits. */
const LOCAL_CASES = [
  "Call Refused",
  "Recovery after a state sync",
  ...FAULTS.map((fault) => `Fault ${fault}`),
  "Kill of node replace",
  "Kill of cluster resize",
];
const CLUSTER_OPERATION_CASES = ["Kill of cluster shrink", "Kill of cluster upgrade"];

export class Coverage {
  private readonly counts = new Map<string, number>();
  /** The longest time within a round for which one group certified nothing. */
  private maxStallMs = 0;
  private maxStallStartMs = 0;

  addRecord({ services, operations, subscriptions, faults, interruptions, recoveries }: RoundRecord): void {
    const answerTimesMs = services.map((): number[] => []);
    for (const operation of operations) {
      const certified = operation.answers.filter(({ outcome }) => outcome !== "Denied");
      if (operation.kind !== "Upgrade")
        answerTimesMs[services[operation.service]!.group]!.push(...certified.map((it) => it.timeMs));
      if (operation.kind === "Update") {
        for (const { source, outcome } of operation.answers)
          this.addCase(`Update ${source === "Original" ? outcome : source}`);
      } else if (
        operation.kind === "DelegationMisuse" ||
        !["Expired", "Refused"].includes(operation.answers[0]!.outcome)
      ) {
        this.addCase("variant" in operation ? `${operation.kind} ${operation.variant}` : operation.kind);
      }
    }
    for (const { initial, log } of services) {
      let version = initial.version;
      for (const entry of log) {
        if (entry.kind === "Upgraded") version = entry.version;
        if (entry.version !== version) this.addCase("Call resumed after an upgrade");
        if (entry.id % ID_STRIDE === 0 && entry.caller?.length === 16) this.addCase("Update from a device");
        if (entry.kind === "TimerFired") this.addCase("Timer");
        if (entry.kind === "Refused") this.addCase("Call Refused");
        if (entry.response?.forwarder_position) this.addCase(`Tail call ${entry.response.outcome}`);
        else if (entry.kind === "Sent" || entry.kind === "Resolved")
          this.addCase(`Call ${entry.transfer?.delivery ?? entry.response?.outcome}`);
      }
    }
    subscriptions.forEach(({ events }) => this.addCase("Event", events.length));
    faults.forEach((fault) => this.addCase(`Fault ${fault}`));
    this.addCase("Recovery after a state sync", recoveries.filter(({ hasSynced }) => hasSynced).length);
    interruptions.forEach((interruption) => this.addCase(`Kill of ${interruption}`));
    for (const timesMs of answerTimesMs) {
      timesMs.sort((left, right) => left - right);
      for (const [index, timeMs] of timesMs.entries()) {
        const startMs = timesMs[index - 1] ?? timeMs;
        if (timeMs - startMs > this.maxStallMs) [this.maxStallMs, this.maxStallStartMs] = [timeMs - startMs, startMs];
      }
    }
  }

  formatCounts(): string {
    const counts = [...this.counts].map(([name, count]) => `${name}: ${count}`).sort();
    const stall = `${Math.round(this.maxStallMs)} ms from ${(this.maxStallStartMs / 1000).toFixed(1)} s on`;
    return `${counts.join(", ")}; the longest stall of a group: ${stall}`;
  }

  checkCases({ existingCluster, hasClusterOperations, minStallMs }: Options): void {
    const cases = [
      ...OPERATION_CASES,
      ...(existingCluster ? [] : LOCAL_CASES),
      ...(hasClusterOperations ? CLUSTER_OPERATION_CASES : []),
    ];
    const reached = new Set([...this.counts].filter(([, count]) => count > 0).map(([name]) => name.split(' at "')[0]));
    const missing = cases.filter((name) => !reached.has(name));
    if (this.maxStallMs < minStallMs) missing.push(`a stall of ${minStallMs} ms`);
    if (missing.length > 0) throw new Error(`the run never exercised: ${missing.join(", ")}`);
  }

  private addCase(name: string, count = 1): void {
    this.counts.set(name, (this.counts.get(name) ?? 0) + count);
  }
}
