/** The operations of an operator that change the members, the groups or the protocol version of the running cluster. */

import { chmod, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as delay } from "node:timers/promises";

import type { Cluster } from "./cluster.js";
import { type Context, hasExited, printProgress, stopProcess } from "./context.js";
import type { FaultInjector } from "./faults.js";
import type { Random } from "./random.js";
import type { Replica } from "./server.js";
import type { Workload } from "./workload.js";

/** What the command or a member logs when it enters each phase. */
const HANDOVER_PHASES = ["phase=Announcing", "phase=Dealing", "phase=Confirming", "the replica enters the epoch"];
const UPGRADE_PHASES = [
  ...["has passed its trial", "phase=Dealing", "phase=Confirming"],
  ...["the state is frozen", "has handed over to a later version"],
];
const CLOSURE_PHASES = ["%: moved", "close group", "retains the outcomes"];
const RETIREMENT_PHASES = ["retire group"];
/** A command exits with these after a refusal or a timeout, and its runbook says to repeat it. */
const REPEATABLE_EXIT_CODES = [1, 6];
const COMMAND_LOG_NAME = "commands";

interface InterruptionOptions {
  /** The replicas whose logs show the phases, and among which the victims are. */
  replicas: Replica[];
  phases: string[];
  /** Whether the command is not repeated after the last phase. */
  isUnfinished?: boolean;
}

export class Reconfigurer {
  constructor(
    private readonly context: Context,
    private readonly cluster: Cluster,
    private readonly workload: Workload,
    private readonly injector: FaultInjector,
    private readonly random: Random,
  ) {}

  /** Replaces one member while another is down, which then returns and recovers its share. */
  async replaceWithExcusal(): Promise<void> {
    const { cluster, injector } = this;
    const group = this.random.drawInteger(cluster.openGroupCount);
    const [oldMember, excused] = (await injector.shuffleMembers(group, "Kill")) as [Replica, Replica];
    await Promise.all(cluster.listMembers(group).map((replica) => replica.waitUntilServing()));
    const [{ epoch }, heights] = [await oldMember.waitUntilServing(), await injector.probeSettledHeights()];
    await excused.stopServer();
    // A group of 4 needs the old member for its quorum.
    if (this.context.options.replicaCount > 4) await oldMember.stopServer();
    oldMember.mayExit = true;
    const newMember = await cluster.startNewMember(oldMember);
    const command = ["node", "replace", await newMember.readNewMember(), ...formatExcusal(excused)];
    const replicas = cluster.listMembers(group).filter((replica) => replica !== excused);
    await this.runInterrupted(command, { replicas, phases: HANDOVER_PHASES });
    await this.workload.probeGroups();
    excused.startServer();
    await injector.recordRecoveries([newMember, excused], heights);
    newMember.isJoining = false;
    await this.recordMembers([newMember, excused], { epoch: epoch + 1 });
    if (oldMember.pid) await this.recordRemovedMembers([oldMember]);
    await injector.injectMinority("Kill", [newMember, excused]);
  }

  /** Adds three members to a group, kills as many old ones as it then tolerates, and drops the three again. */
  async resizeGroup(): Promise<void> {
    const { cluster, injector } = this;
    const [group, size] = [this.random.drawInteger(cluster.openGroupCount), this.context.options.replicaCount];
    const [members, heights] = [cluster.listMembers(group), await injector.probeSettledHeights()];
    const { epoch } = await members[0]!.waitUntilServing();
    const added = await Promise.all([0, 1, 2].map((offset) => cluster.startAddedMember(group, size + offset)));
    const memberArguments = await Promise.all(added.map((replica) => replica.readNewMember()));
    const options = { replicas: [...members, ...added], phases: HANDOVER_PHASES };
    await this.runInterrupted(["cluster", "resize", `${group}`, `${size + 3}`, ...memberArguments], options);
    await injector.recordRecoveries(added, heights);
    added.forEach((replica) => (replica.isJoining = false));
    await this.recordMembers(options.replicas, { epoch: epoch + 1, groupSize: size + 3 });
    const killed = (await injector.shuffleMembers(group, "Kill")).slice(0, (size + 2) / 3);
    await injector.interruptReplicas(killed, "Kill");
    added.forEach((replica) => (replica.mayExit = true));
    await this.runInterrupted(["cluster", "resize", `${group}`, `${size}`], options);
    await this.recordMembers(members, { epoch: epoch + 2, groupSize: size });
    await this.recordRemovedMembers(added);
  }

  /** Makes one group hot with the services of all others, until the balancer has moved slots out of it. */
  async runBalancer(): Promise<void> {
    const { context, injector } = this;
    const { operations } = this.workload;
    const hotGroup = this.random.drawInteger(this.cluster.openGroupCount);
    const guests = operations.record.services.filter(({ group }) => group !== hotGroup);
    operations.hasMovedServices = true;
    await Promise.all(guests.map(({ name }) => injector.moveService({ name, group: hotGroup })));
    const command = ["cluster", "rebalance", "--measure-s", "1", "--cluster", this.cluster.clusterPath];
    // The default tolerance ignores an excess below 1% of a core, which the load does not reach on a busy machine.
    const balancer = context.startServer("balancer", [...command, "--watch", "--tolerance", "1"], true);
    const residents = [...operations.record.services.entries()].filter(([, { group }]) => group === hotGroup);
    await context.waitUntil("the balancer has moved a service", async () => {
      await delay(200);
      const groups = await Promise.all(residents.map(([service]) => operations.findGroup(service)));
      return groups.some((group) => group !== hotGroup);
    });
    await injector.restartReplicas();
    await stopProcess(balancer, "SIGKILL");
    // Without `--watch`, the command waits for the unfinished moves and starts none.
    await context.waitUntil("the moves have ended", async () => (await context.runCommand(command, [0, 1])).code === 0);
    await injector.returnServices();
  }

  /** Starts the shrink of the last original group, and leaves that group closed. */
  async closeGroup(): Promise<void> {
    const { cluster } = this;
    const { operations } = this.workload;
    const group = cluster.openGroupCount - 1;
    operations.hasMovedServices = true;
    const options = { replicas: cluster.replicas, phases: CLOSURE_PHASES, isUnfinished: true };
    await this.runInterrupted(["cluster", "shrink", `${group}`], options);
    cluster.closeLastGroup();
    for (const [index, service] of operations.deployment.services.entries()) {
      service.group = await operations.findGroup(index);
    }
  }

  /** Finishes the shrink while one member of each group is down, which then returns. */
  async retireGroup(): Promise<void> {
    const { cluster, injector } = this;
    const [members, heights] = [cluster.closedMembers, await injector.probeSettledHeights()];
    const staying = await injector.chooseMinorities("Kill", [], 1);
    const absent = [...staying, this.random.drawElement(members)];
    await Promise.all(absent.map((replica) => replica.stopServer()));
    members.forEach((replica) => (replica.mayExit = true));
    const replicas = cluster.listReplicas().filter((replica) => !absent.includes(replica));
    const command = ["cluster", "shrink", `${cluster.openGroupCount}`];
    await this.runInterrupted(command, { replicas, phases: RETIREMENT_PHASES });
    absent.forEach((replica) => replica.startServer());
    await injector.recordRecoveries(staying, heights);
    await this.recordRemovedMembers(members);
    cluster.closedMembers = [];
    await injector.injectMinority("Kill", staying);
  }

  /** Upgrades one group, loses data and replaces members while the versions differ, and upgrades the others while a member is down. */
  async upgradeCluster(): Promise<void> {
    const { context, cluster, injector } = this;
    const protocolVersion = (await cluster.replicas[0]!.waitUntilServing()).protocolVersion + 1;
    const nextBinary = join(context.directory, `ssc-v${protocolVersion}`);
    await writeFile(nextBinary, `#!/bin/sh\nSSC_TEST_RELEASE=1 exec '${context.options.nextSsc}' "$@"\n`);
    await chmod(nextBinary, 0o755);
    // A later rollback can return these to the previous version.
    await Promise.all((await injector.chooseMinorities("Kill")).map((replica) => replica.createSnapshot()));
    const [command, group] = [
      ["cluster", "upgrade", `${protocolVersion}`],
      this.random.drawInteger(cluster.openGroupCount),
    ];
    const members = cluster.listMembers(group);
    await this.runInterrupted([...command, "--group", `${group}`], { replicas: members, phases: UPGRADE_PHASES });
    await this.recordMembers(members, { protocolVersion });
    await injector.injectDataLoss(this.random.drawOneIn(2));
    await injector.injectReplacement();

    const others = cluster.listReplicas().filter(({ location }) => location.group !== group);
    await Promise.all(others.map((replica) => replica.waitUntilServing()));
    const [absent, heights] = [
      this.random.drawElement(others.filter((replica) => cluster.replicas.includes(replica))),
      await injector.probeSettledHeights(),
    ];
    await absent.stopServer();
    const replicas = others.filter((replica) => replica !== absent);
    const options = ["--concurrency", "2", ...formatExcusal(absent)];
    await this.runInterrupted([...command, ...options], { replicas, phases: UPGRADE_PHASES });
    // The last step of the procedure installs the next binary as `ssc`, on that host before or after its return.
    if (this.random.drawOneIn(2)) context.binary = nextBinary;
    absent.startServer();
    context.binary = nextBinary;
    await injector.recordRecoveries([absent], heights);
    await this.recordMembers(cluster.listReplicas(), { protocolVersion });
    await injector.injectMinority("Kill", [absent]);
  }

  /**
   * Repeats `command` until it succeeds. Whenever a log shows a further phase, it kills the command, and the leader and f other
   * members of each group in `replicas`, and starts those again.
   */
  private async runInterrupted(command: string[], { replicas, phases, isUnfinished }: InterruptionOptions) {
    const { context } = this;
    const logNames = [COMMAND_LOG_NAME, ...replicas.map(({ name }) => name)];
    const readLogs = await context.followLogs(logNames);
    // A retirement waits for the retention of outcomes, which equals the timeout.
    const timeoutMs = 3 * context.options.timeoutMs;
    const [name, deadlineMs] = [command.slice(0, 2).join(" "), performance.now() + timeoutMs];
    for (let remaining = phases; remaining.length > 0 || !isUnfinished;) {
      const victims = await this.chooseVictims(replicas);
      const child = context.startServer(COMMAND_LOG_NAME, [...command, "--cluster", this.cluster.clusterPath], true);
      let reached: string[] = [];
      while (reached.length === 0 && !hasExited(child)) {
        if (performance.now() > deadlineMs) throw new Error(`ssc ${name} has not succeeded within ${timeoutMs} ms`);
        const [text] = await Promise.all([readLogs(), delay(2)]);
        reached = remaining.filter((phase) => text.includes(phase));
      }
      if (reached.length > 0) {
        await Promise.all([stopProcess(child, "SIGKILL"), this.injector.restartReplicas(victims)]);
        remaining = remaining.filter((phase) => !reached.includes(phase));
        this.workload.operations.record.interruptions.push(`${name} at "${reached.at(-1)}"`);
      } else if (child.exitCode === 0) {
        return;
      } else if (REPEATABLE_EXIT_CODES.includes(child.exitCode ?? -1)) {
        const lines = (await readFile(join(context.directory, `${COMMAND_LOG_NAME}.log`), "utf8")).trim().split("\n");
        printProgress(`ssc ${name} is repeated after: ${lines.at(-1)}`);
        await delay(500);
      } else {
        throw new Error(`ssc ${name} exited with ${child.exitCode ?? child.signalCode}`);
      }
    }
  }

  /** Returns f + 1 members of each group in `replicas`, which include its leader if that is known. */
  private async chooseVictims(replicas: Replica[]): Promise<Replica[]> {
    const shuffled = this.random.shuffleElements(replicas.filter((replica) => this.injector.isKillable(replica)));
    const statuses = await Promise.all(shuffled.map((replica) => replica.fetchStatus()));
    const candidates = [...new Set([...shuffled.filter((_, index) => statuses[index]?.isLeader), ...shuffled])];
    return [...new Set(replicas.map(({ location }) => location.group))].flatMap((group) => {
      const memberCount = replicas.filter(({ location }) => location.group === group).length;
      return candidates.filter(({ location }) => location.group === group).slice(0, Math.floor(memberCount / 3) + 1);
    });
  }

  /** Records the fields of `expected` as each of `replicas` reports them, once it serves a block after the operation. */
  private async recordMembers(replicas: Replica[], expected: Record<string, number>): Promise<void> {
    for (const replica of replicas) {
      const { epoch } = await this.findNewestStatus(replica.location.group);
      const status: Record<string, unknown> = await this.context.waitUntil(`${replica.name} has epoch ${epoch}`, () =>
        replica.waitUntilServing().then((status) => status.epoch >= epoch && status),
      );
      const actual = Object.fromEntries(Object.keys(expected).map((field) => [field, status[field]]));
      this.workload.operations.record.reconfigurations.push({ replica: replica.id, expected, actual });
    }
  }

  private async findNewestStatus(group: number) {
    const statuses = await Promise.all(this.cluster.listMembers(group).map((replica) => replica.waitUntilServing()));
    return statuses.reduce((newest, status) => (status.epoch > newest.epoch ? status : newest));
  }

  /** Waits until `replicas` have stopped by themselves, records how, and deletes their data. */
  private async recordRemovedMembers(replicas: Replica[]): Promise<void> {
    for (const replica of replicas) {
      const child = replica.releaseProcess()!;
      await this.context.waitUntil(`${replica.name} stops`, () => hasExited(child));
      const hasShare = (await readFile(replica.keyPath, "utf8")).includes("group_share");
      const [expected, actual] = [
        { exitCode: 1, hasShare: false },
        { exitCode: child.exitCode, hasShare },
      ];
      this.workload.operations.record.reconfigurations.push({ replica: replica.id, expected, actual });
      await replica.discardData(false);
    }
  }
}

function formatExcusal({ id }: Replica): string[] {
  return ["--excuse", id, "--accept-key-loss-risk"];
}
