/** The load of one round: its workers, and the probes that the faults wait for. */

import { setMaxListeners } from "node:events";
import { setTimeout as delay } from "node:timers/promises";

import type { Context } from "./context.js";
import { SERVICES_PER_GROUP } from "./deployment.js";
import type { Operations } from "./operations.js";
import { LIFETIME_MS, buildProbe, generatePlan } from "./plans.js";
import { Random } from "./random.js";
import { DELEGATION_MISUSES } from "./record.js";

/** A replica retains 32 MiB of its log before its last checkpoint. */
const LOG_FILL_BYTES = 36 << 20;
const LOG_PADDING_BYTES = 1_000_000;

export class Workload {
  private readonly tasks: Promise<unknown>[] = [];
  private readonly subscribers: Promise<void>[] = [];
  private readonly subscriberController = new AbortController();
  private isStopping = false;

  constructor(
    private readonly context: Context,
    readonly operations: Operations,
    private readonly round: number,
  ) {}

  startWorkers(): void {
    const { operations, subscriberController } = this;
    const { services, modules } = operations.deployment;
    const names = services.map(({ name }) => name);
    setMaxListeners(names.length, subscriberController.signal);
    // The latencies of a soak include the delays of the audit's own event loop, which the full load saturates.
    const intervalMs = this.context.options.isSoak ? 400 : 100;
    for (const service of names.keys()) {
      for (let worker = 0; worker < this.context.options.concurrency; worker++) {
        this.startWorker(intervalMs, (random) => operations.runUpdate(service, generatePlan(random, names)));
      }
      for (const isAnonymous of [false, true])
        this.startWorker(intervalMs / 2, () => operations.runRead(service, isAnonymous));
      this.startWorker(1000, (random) => operations.runControllerUpgrade(service, random.drawInteger(modules.length)));
      this.subscribers.push(this.context.watchTask(operations.runSubscription(service, subscriberController.signal)));
    }
    const drawService = (random: Random) => random.drawInteger(names.length);
    this.startWorker(1000, (random) =>
      operations.runCommandUpgrade(drawService(random), random.drawInteger(modules.length)),
    );
    this.startWorker(1000, (random) => operations.runRevocation(drawService(random), random.drawInteger(500)));
    for (const misuse of DELEGATION_MISUSES) {
      this.startWorker(3000, (random) => operations.runDelegationMisuse(drawService(random), misuse));
    }
  }

  /** Resolves when every request has its answer. */
  async stopWorkers(): Promise<void> {
    this.isStopping = true;
    await this.context.waitForTask("every request has its answer", Promise.all(this.tasks));
  }

  async stopSubscribers(): Promise<void> {
    this.subscriberController.abort();
    await this.context.waitForTask("the subscriptions are closed", Promise.all(this.subscribers));
  }

  /** Completes, in each group except `stoppedGroup`, an update that calls all those groups. Returns their heights. */
  async probeGroups(stoppedGroup?: number): Promise<Map<number, number>> {
    const { services } = this.operations.deployment;
    const probed = services.filter(({ group }, index) => index % SERVICES_PER_GROUP === 0 && group !== stoppedGroup);
    const plan = buildProbe(probed.map(({ name }) => name));
    const probeGroup = async (group: number): Promise<[number, number]> => {
      const answer = await this.operations.runUpdate(group * SERVICES_PER_GROUP, plan);
      if (answer.outcome === "Expired") return probeGroup(group);
      // The read starts directly after the acknowledgement, where a stale state is most likely.
      await this.operations.runRead(group * SERVICES_PER_GROUP, true);
      return [group, answer.height!];
    };
    return new Map(await Promise.all([...new Set(probed.map(({ group }) => group))].map(probeGroup)));
  }

  /** Writes more to the log of each group than its members retain, so that an empty replica needs a state sync. */
  async fillLogs(): Promise<void> {
    const plan = { ...buildProbe([]), paddingBytes: LOG_PADDING_BYTES };
    const fillLog = async (_: unknown, service: number) => {
      for (let bytes = 0; bytes < LOG_FILL_BYTES / SERVICES_PER_GROUP; bytes += LOG_PADDING_BYTES) {
        await this.operations.runUpdate(service, plan);
      }
    };
    await Promise.all(this.operations.deployment.services.map(fillLog));
  }

  /** Sends `group`, whose workers are blocked, a new read and updates that expire before or after its outage ends. */
  startOutageRequests(group: number): void {
    const service = group * SERVICES_PER_GROUP;
    for (const lifetimeMs of [100, 500, 2000, LIFETIME_MS]) {
      this.tasks.push(this.context.watchTask(this.operations.runUpdate(service, buildProbe([], lifetimeMs))));
    }
    this.tasks.push(this.context.watchTask(this.operations.runRead(service, true)));
  }

  /** Runs one operation after another. Each takes at least a random time below `maxIntervalMs`. */
  private startWorker(maxIntervalMs: number, runOperation: (random: Random) => Promise<unknown>): void {
    const random = new Random(`worker ${this.context.options.seed} ${this.round} ${this.tasks.length}`);
    const runWorker = async () => {
      while (!this.isStopping) await Promise.all([delay(random.drawInteger(maxIntervalMs)), runOperation(random)]);
    };
    this.tasks.push(this.context.watchTask(runWorker()));
  }
}
