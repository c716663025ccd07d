/** The faults of one round. They advance on observed progress, so a slow machine only makes a round longer. */

import { setTimeout as delay } from "node:timers/promises";

import { routeService } from "ssc-client";

import type { Cluster } from "./cluster.js";
import { type Context, hasExited, printProgress } from "./context.js";
import { SERVICES_PER_GROUP } from "./deployment.js";
import { Random } from "./random.js";
import { Reconfigurer } from "./reconfigurations.js";
import type { RoundRecord } from "./record.js";
import type { Gateway, Interruption, Replica } from "./server.js";
import type { Workload } from "./workload.js";

const INTERRUPTIONS = ["Kill", "Pause", "Partition"] as const;

/** clients/typescript/audit/README.md describes them. */
export const FAULTS = [
  ...INTERRUPTIONS.map((interruption) => `Minority${interruption}` as const),
  ...INTERRUPTIONS.map((interruption) => `Outage${interruption}` as const),
  ...(["Wipe", "Rollback", "KillAll", "Flapping", "Replacement", "KeyRotation", "Drain", "GatewayKill"] as const),
  ...(["Move", "Excusal", "Resize"] as const),
];

type Fault = (typeof FAULTS)[number] | "Growth" | "Balancer" | "Closure" | "Retirement" | "ClusterUpgrade";

export const CLUSTER_OPERATION_ROUND_COUNT = 3;

/** In a soak, no fault ends the process of member 0, so that a leak in it can grow. */
export function isLongLived(context: Context, replica: Replica): boolean {
  return context.options.isSoak && replica.location.member === 0;
}

export class FaultInjector {
  private readonly random: Random;
  private readonly record: RoundRecord;
  private readonly faultTolerance: number;

  constructor(
    private readonly context: Context,
    private readonly cluster: Cluster,
    private readonly gateway: Gateway,
    private readonly workload: Workload,
    private readonly round: number,
  ) {
    this.random = new Random(`faults ${context.options.seed} ${round}`);
    this.record = workload.operations.record;
    this.faultTolerance = Math.floor(context.options.replicaCount / 3);
  }

  /** Injects each kind of fault once, in random order. */
  async injectFaults(): Promise<void> {
    const reconfigurer = new Reconfigurer(this.context, this.cluster, this.workload, this, this.random);
    const injectors: Record<Fault, () => Promise<void>> = {
      MinorityKill: () => this.injectMinority("Kill"),
      MinorityPause: () => this.injectMinority("Pause"),
      MinorityPartition: () => this.injectMinority("Partition"),
      OutageKill: () => this.injectOutage("Kill"),
      OutagePause: () => this.injectOutage("Pause"),
      OutagePartition: () => this.injectOutage("Partition"),
      Wipe: () => this.injectDataLoss(false),
      Rollback: () => this.injectDataLoss(true),
      KillAll: () => this.restartReplicas(),
      Flapping: () => this.injectFlapping(),
      Replacement: () => this.injectReplacement(),
      KeyRotation: () => this.injectKeyRotation(),
      Drain: () => this.injectDrain(),
      Move: () => this.injectMoves(),
      Growth: () => this.injectGrowth(),
      Excusal: () => reconfigurer.replaceWithExcusal(),
      Resize: () => reconfigurer.resizeGroup(),
      Balancer: () => reconfigurer.runBalancer(),
      Closure: () => reconfigurer.closeGroup(),
      Retirement: () => reconfigurer.retireGroup(),
      ClusterUpgrade: () => reconfigurer.upgradeCluster(),
      GatewayKill: () => this.injectGatewayKill(),
    };
    for (const fault of this.planFaults()) {
      printProgress(fault);
      await injectors[fault]();
      await this.workload.probeGroups();
      await this.holdFault(4);
      this.record.faults.push(fault);
    }
  }

  /** Returns `FAULTS` in random order, with those that occur once per run. */
  private planFaults(): Fault[] {
    const { hasClusterOperations, seed } = this.context.options;
    const shuffleWith = (...faults: Fault[]) => this.random.shuffleElements([...FAULTS, ...faults]);
    if (!hasClusterOperations) return this.round === 1 ? shuffleWith("Growth") : shuffleWith();
    // The upgrade meets a closed group with an even seed, and a retired one with an odd seed.
    const upgrades: Fault[] = this.round === 2 + (seed % 2) ? ["ClusterUpgrade"] : [];
    // The balancer leaves singly moved services alone, and the checker assumes one group per service for the outages of a round.
    if (this.round === 1) return ["Balancer", ...shuffleWith(), "Closure"];
    if (this.round === 2) {
      const faults = [...shuffleWith().slice(0, FAULTS.length / 3), ...upgrades];
      return [...this.random.shuffleElements(faults), "Retirement"];
    }
    return this.round === 3 ? shuffleWith(...upgrades, "Growth") : shuffleWith();
  }

  /** Sends SIGKILL to all `replicas` before it waits for any, and starts them again. */
  async restartReplicas(replicas = this.listKillable()): Promise<void> {
    await Promise.all(replicas.map((replica) => replica.stopServer()));
    replicas.forEach((replica) => replica.startServer());
  }

  async injectMinority(interruption: Interruption, excluded: Replica[] = []): Promise<void> {
    await this.interruptReplicas(await this.chooseMinorities(interruption, excluded), interruption);
  }

  private async injectOutage(interruption: Interruption): Promise<void> {
    const { replicaCount } = this.context.options;
    const group = this.random.drawInteger(this.cluster.openGroupCount);
    const extraCount = this.random.drawOneIn(2) ? this.random.drawInteger(replicaCount - this.faultTolerance) : 0;
    const targets = (await this.shuffleMembers(group, interruption)).slice(0, this.faultTolerance + 1 + extraCount);
    await this.interruptReplicas(targets, interruption, group);
  }

  /** Interrupts `targets` until every group except `stoppedGroup` has completed an update. */
  async interruptReplicas(targets: Replica[], interruption: Interruption, stoppedGroup?: number) {
    await Promise.all(targets.map((replica) => replica.startInterruption(interruption)));
    const startMs = performance.now();
    if (stoppedGroup !== undefined) this.workload.startOutageRequests(stoppedGroup);
    await this.holdFault(1);
    await this.workload.probeGroups(stoppedGroup);
    // After the other interruptions, the group needs seconds to notice the outage.
    const stoppedService = interruption === "Kill" && this.record.services.find(({ group }) => group === stoppedGroup);
    if (stoppedService) {
      await this.context.waitUntil(`group ${stoppedGroup} is unavailable`, () =>
        this.gateway.checkUnavailable(stoppedService.name),
      );
    }
    if (stoppedGroup !== undefined)
      this.record.outages.push({ group: stoppedGroup, startMs, endMs: performance.now() });
    await Promise.all(targets.map((replica) => replica.endInterruption(interruption)));
  }

  /** Starts and ends interruptions of any replicas in quick succession, so that they overlap with recoveries. */
  private async injectFlapping(): Promise<void> {
    const interruptions = new Map<Replica, Interruption>();
    for (let step = 0; step < this.context.options.maxHoldMs / 25; step++) {
      const replica = this.random.drawElement(this.cluster.listReplicas());
      const [current, next] = [interruptions.get(replica), this.random.drawElement(INTERRUPTIONS)];
      // A new member reads no partition command while it waits for the registry update.
      const isPossible = next === "Kill" ? !isLongLived(this.context, replica) : next === "Pause" || !replica.isJoining;
      if (current) {
        interruptions.delete(replica);
        await replica.endInterruption(current);
      } else if (this.random.drawOneIn(2) && isPossible) {
        interruptions.set(replica, next);
        await replica.startInterruption(next);
      }
      await delay(this.random.drawInteger(50));
    }
    await Promise.all([...interruptions].map(([replica, interruption]) => replica.endInterruption(interruption)));
  }

  async injectDataLoss(isRollback: boolean): Promise<void> {
    const targets = await this.chooseMinorities("Kill");
    if (isRollback) {
      await Promise.all(targets.map((replica) => replica.createSnapshot()));
      await this.holdFault(1);
    }
    const acknowledgedHeights = await this.probeSettledHeights();
    // The data is lost with every process down, or with the rest of the group running.
    const stopped = this.random.drawOneIn(3) ? this.listKillable() : targets;
    await Promise.all(stopped.map((replica) => replica.stopServer()));
    await Promise.all(targets.map((replica) => replica.discardData(isRollback)));
    stopped.forEach((replica) => replica.startServer());
    await this.injectOverlappingFault();
    await this.recordRecoveries(targets, acknowledgedHeights);
    // With f other members down, every quorum needs the recovered replicas.
    await this.injectMinority("Kill", targets);
  }

  /** Replaces f members of every group, of which every other one is dead. */
  async injectReplacement(): Promise<void> {
    const oldMembers = this.random.shuffleElements(await this.chooseMinorities("Kill"));
    // A later rollback can return these to an earlier epoch.
    await Promise.all((await this.chooseMinorities("Kill", oldMembers)).map((replica) => replica.createSnapshot()));
    const oldStatuses = await Promise.all(oldMembers.map((replica) => replica.waitUntilServing()));
    const acknowledgedHeights = await this.probeSettledHeights();
    await Promise.all(oldMembers.filter((_, index) => index % 2 === 0).map((replica) => replica.stopServer()));
    const oldProcesses = oldMembers.map((replica) => replica.releaseProcess());
    const newMembers = await Promise.all(oldMembers.map((replica) => this.cluster.startNewMember(replica)));
    const memberArguments = await Promise.all(newMembers.map((replica) => replica.readNewMember()));
    await Promise.all([
      this.runHandover(["node", "replace", ...memberArguments]),
      this.recordRecoveries(newMembers, acknowledgedHeights),
    ]);
    for (const [index, replica] of newMembers.entries()) {
      const [oldProcess, oldEpoch] = [oldProcesses[index], oldStatuses[index]!.epoch];
      await this.context.waitUntil(`${oldMembers[index]!.name} stops`, () => !oldProcess || hasExited(oldProcess));
      await oldMembers[index]!.discardData(false);
      const newEpoch = (await replica.waitUntilServing()).epoch;
      this.record.handovers.push({ replica: replica.id, oldEpoch, newEpoch, oldMemberExitCode: oldProcess?.exitCode });
      replica.isJoining = false;
    }
    await this.injectMinority("Kill", newMembers);
  }

  private async injectKeyRotation(): Promise<void> {
    const replica = this.random.drawElement(this.cluster.replicas);
    const oldEpoch = (await replica.waitUntilServing()).epoch;
    await this.runHandover(["registry", "rotate-key", `${replica.location.group}`]);
    await this.probeSettledHeights();
    this.record.handovers.push({ replica: replica.id, oldEpoch, newEpoch: (await replica.waitUntilServing()).epoch });
  }

  private async runHandover(command: string[]): Promise<void> {
    const options = ["--cluster", this.cluster.clusterPath, "--timeout-s", `${this.context.options.timeoutMs / 1000}`];
    await Promise.all([
      this.context.runCommand([...command, ...options]),
      delay(this.random.drawInteger(300)).then(() => this.injectOverlappingFault()),
    ]);
  }

  /** Drains one member of every group, kills f others, tries to drain a further one, and restarts the first gracefully. */
  private async injectDrain(): Promise<void> {
    const drained = await this.chooseMinorities("Kill", [], 1);
    await Promise.all(drained.map((replica) => this.drainReplica(replica, true)));
    const killed = await this.chooseMinorities("Kill", drained);
    await Promise.all(killed.map((replica) => replica.stopServer()));
    // Every quorum now needs the votes of the drained members.
    await this.workload.probeGroups();
    const remaining = this.cluster.replicas.filter(
      (replica) => !drained.includes(replica) && !killed.includes(replica),
    );
    await this.drainReplica(this.random.drawElement(remaining), false);
    killed.forEach((replica) => replica.startServer());
    const restartGracefully = async (replica: Replica) => {
      const code = await replica.stopServer("SIGTERM");
      if (code !== 0) throw new Error(`${replica.name} exited with ${code} after SIGTERM; expected 0`);
      replica.startServer();
    };
    await Promise.all(drained.map(restartGracefully));
  }

  private async drainReplica(replica: Replica, hasOtherQuorum: boolean): Promise<void> {
    const timeoutS = hasOtherQuorum ? this.context.options.timeoutMs / 1000 : 1;
    const options = ["--cluster", replica.location.clusterPath, "--replica", replica.id, "--timeout-s", `${timeoutS}`];
    await replica.waitUntilServing();
    const { code, output } = await this.context.runCommand(["node", "drain", ...options], [0, 1]);
    const [isAccepted, phase] = [code === 0, (await replica.fetchStatus())?.phase];
    if (isAccepted !== hasOtherQuorum) printProgress(`the drain of ${replica.id} printed ${JSON.stringify(output)}`);
    this.record.drains.push({ replica: replica.id, hasOtherQuorum, isAccepted, phase });
  }

  /** Moves one service of every group to the next group, then to any group, and then back. */
  private async injectMoves(): Promise<void> {
    const [{ operations }, { openGroupCount }] = [this.workload, this.cluster];
    const offset = this.random.drawInteger(SERVICES_PER_GROUP);
    const services = this.record.services.filter((_, index) => index % SERVICES_PER_GROUP === offset);
    operations.hasMovedServices = true;
    for (const drawDistance of [() => 1, () => this.random.drawInteger(openGroupCount), () => 0]) {
      const moves = services.map(({ name, group }) =>
        this.moveService({ name, group: (group + drawDistance()) % openGroupCount }),
      );
      await Promise.all([...moves, this.injectOverlappingFault()]);
      await this.holdFault(4);
    }
    operations.hasMovedServices = this.hasClosedGroup();
  }

  private async injectGrowth(): Promise<void> {
    this.workload.operations.hasMovedServices = true;
    await Promise.all([this.cluster.addGroup(), this.injectOverlappingFault()]);
    // The share of the added group may have no service.
    await this.moveService({ ...this.record.services[0]!, group: this.context.options.groupCount });
    await this.holdFault(2);
    await this.returnServices();
  }

  /** Moves all services back, because the other faults rely on their groups. */
  async returnServices(): Promise<void> {
    const { operations } = this.workload;
    const { controller, clusterKeys } = operations.deployment;
    const group = Math.min(await routeService(clusterKeys, controller), this.cluster.openGroupCount - 1);
    await Promise.all([...this.record.services, { name: controller, group }].map((home) => this.moveService(home)));
    await this.holdFault(4);
    operations.hasMovedServices = this.hasClosedGroup();
  }

  async moveService({ name, group }: { name: string; group: number }): Promise<void> {
    const { requestArguments } = this.workload.operations.deployment;
    await this.context.runCommand(["service", "move", name, `--group=${group}`, ...requestArguments]);
  }

  private hasClosedGroup(): boolean {
    return this.cluster.openGroupCount < this.context.options.groupCount;
  }

  private async injectGatewayKill(): Promise<void> {
    await this.gateway.stopServer();
    await this.holdFault(2);
    await this.workload.probeGroups();
    await this.gateway.startServer();
  }

  private async injectOverlappingFault(): Promise<void> {
    const choice = this.random.drawInteger(3);
    if (choice === 0) await this.holdFault(8).then(() => this.restartReplicas());
    if (choice === 1) await this.injectFlapping();
  }

  /** The second probe gives the peers the certificates of the first, which a returning replica asks them for. */
  async probeSettledHeights(): Promise<Map<number, number>> {
    const heights = await this.workload.probeGroups();
    await this.workload.probeGroups();
    return heights;
  }

  async recordRecoveries(replicas: Replica[], acknowledgedHeights: Map<number, number>): Promise<void> {
    const recordRecovery = async (replica: Replica) => {
      const servingHeight = (await replica.waitUntilServing()).height;
      const acknowledgedHeight = acknowledgedHeights.get(replica.location.group)!;
      const hasSynced = await replica.checkStateSync();
      this.record.recoveries.push({ replica: replica.id, acknowledgedHeight, servingHeight, hasSynced });
    };
    await Promise.all(replicas.map(recordRecovery));
  }

  /** Returns `count` members of every group that are not in `excluded`. */
  async chooseMinorities(interruption: Interruption, excluded: Replica[] = [], count = this.faultTolerance) {
    const targets: Replica[] = [];
    for (let group = 0; group < this.cluster.openGroupCount; group++) {
      const members = await this.shuffleMembers(group, interruption);
      targets.push(...members.filter((replica) => !excluded.includes(replica)).slice(0, count));
    }
    return targets;
  }

  /** Returns the members that may get `interruption` in random order, in half of the cases with the leader first. */
  async shuffleMembers(group: number, interruption: Interruption): Promise<Replica[]> {
    const replicas = interruption === "Kill" ? this.listKillable() : this.cluster.replicas;
    const members = this.random.shuffleElements(replicas.filter((replica) => replica.location.group === group));
    if (this.random.drawOneIn(2)) return members;
    const statuses = await Promise.all(members.map((replica) => replica.fetchStatus()));
    const leaders = members.filter((_, index) => statuses[index]?.isLeader);
    return [...new Set([...leaders, ...members])];
  }

  private listKillable(): Replica[] {
    return this.cluster.listReplicas().filter((replica) => this.isKillable(replica));
  }

  isKillable(replica: Replica): boolean {
    return !isLongLived(this.context, replica);
  }

  private holdFault(divisor: number): Promise<void> {
    return delay(this.random.drawInteger(Math.floor(this.context.options.maxHoldMs / divisor) + 1));
  }
}
