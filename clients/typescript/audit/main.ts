/**
 * The black-box audit (README.md). It uses only the `ssc` binary and the public TypeScript client.
 *
 * A run consists of rounds. Each applies load and faults, waits for all answers, reads the logs of the services and
 * checks its record. Only the end of each log is carried into the next round, so memory does not grow with the duration.
 */

import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as delay } from "node:timers/promises";

import { Backups } from "./backups.js";
import { checkRecord } from "./checker.js";
import { Cluster } from "./cluster.js";
import { Context, printProgress } from "./context.js";
import { Coverage } from "./coverage.js";
import { deployServices } from "./deployment.js";
import { CLUSTER_OPERATION_ROUND_COUNT, FaultInjector } from "./faults.js";
import { Operations } from "./operations.js";
import { parseOptions } from "./options.js";
import { checkPlantedViolations } from "./planted.js";
import { Gateway, reservePorts } from "./server.js";
import { SoakMonitor } from "./soak.js";
import { Workload } from "./workload.js";

const MAX_PRINTED_VIOLATIONS = 30;
/** On an existing cluster, a short round follows the load. Its record is small enough to be checked once per mutation. */
const CLOSING_ROUND_MS = 10_000;

class Audit {
  /** Holds the record of the current round. */
  operations: Operations | undefined;
  private readonly coverage = new Coverage();

  constructor(private readonly context: Context) {}

  async runAudit(): Promise<void> {
    const { context, coverage } = this;
    const { existingCluster, isSoak, durationMs, roundMs } = context.options;
    const firstPort = await reservePorts(context.options.firstPort);
    const cluster = existingCluster ? undefined : new Cluster(context, firstPort + 2);
    await cluster?.startCluster();
    const paths = existingCluster ?? cluster!;
    const gateways = [0, 1].map((index) => new Gateway(context, paths.clusterPath, firstPort + index));
    await Promise.all(gateways.map((gateway) => gateway.startServer()));
    const urls = gateways.map(({ url }) => url);
    const operations = await Operations.createOperations(context, await deployServices(context, paths, urls), urls);
    this.operations = operations;
    const monitor = cluster && isSoak ? new SoakMonitor(context, cluster, gateways[0]!) : undefined;

    const [endMs, roundCount] = [performance.now() + durationMs, Math.ceil(durationMs / roundMs)];
    const minRoundCount = context.options.hasClusterOperations ? CLUSTER_OPERATION_ROUND_COUNT : 1;
    for (let round = 1, isLast = false; !isLast; round++) {
      if (round > 1) await operations.startNextRecord();
      monitor?.sampleHeap();
      printProgress(`round ${round} starts at ${new Date().toISOString()}`);
      const workload = new Workload(context, operations, round);
      const injector = cluster && new FaultInjector(context, cluster, gateways[1]!, workload, round);
      if (cluster && round === 1) await workload.fillLogs();
      workload.startWorkers();
      const backups = cluster && new Backups(context, cluster.clusterPath, round);
      await (injector?.injectFaults() ?? delay(round > roundCount ? CLOSING_ROUND_MS : durationMs / roundCount));
      await backups?.stopBackups();
      const sampleLatencies = await monitor?.runFaultFreeInterval();
      await workload.stopWorkers();
      sampleLatencies?.(operations.record);
      isLast = injector ? performance.now() >= endMs && round >= minRoundCount : round > roundCount;
      if (isLast) await monitor?.stopSampling();
      // After a restart, the logs come from the disks.
      await injector?.restartReplicas(isLast ? cluster!.listReplicas() : undefined);
      const checkRound = (readLogs?: () => Promise<boolean[]>) => this.checkRound(operations, readLogs);
      await (backups?.checkRestore(operations.record, checkRound) ?? checkRound());
      await workload.stopSubscribers();
      coverage.addRecord(operations.record);
      printProgress(`round ${round} has ${operations.record.operations.length} operations and no violation`);
    }

    await Promise.all([...gateways, ...(cluster?.replicas ?? [])].map((server) => server.stopServer()));
    console.log(coverage.formatCounts());
    coverage.checkCases(context.options);
    monitor?.checkTrends();
    const plantedCount = checkPlantedViolations(operations.record, !!cluster);
    printProgress(`0 violations; the checker caught all ${plantedCount} planted violations`);
  }

  /** Reads the logs until the last one-way calls, timers and events have arrived. No other violation can disappear. */
  private async checkRound(operations: Operations, readRestoredLogs?: () => Promise<boolean[]>): Promise<void> {
    const { record } = operations;
    for (const deadlineMs = performance.now() + this.context.options.timeoutMs; ; await delay(200)) {
      const haveGrown = await Promise.all(record.services.map((_, service) => operations.readLog(service)));
      haveGrown.push(...((await readRestoredLogs?.()) ?? []));
      const isLate = performance.now() > deadlineMs;
      if (haveGrown.includes(true) && !isLate) continue;
      const violations = checkRecord(record);
      if (violations.length === 0) return;
      if (!isLate) continue;
      for (const { rule, evidence } of violations.slice(0, MAX_PRINTED_VIOLATIONS)) {
        console.log(`${rule}: ${JSON.stringify(evidence)}`);
      }
      throw new Error(`the record has ${violations.length} violations`);
    }
  }
}

async function runMain(): Promise<number> {
  const options = parseOptions();
  if (options.isSoak && !globalThis.gc) throw new RangeError("--soak needs node --expose-gc");
  const context = new Context(options, await mkdtemp(join(tmpdir(), "ssc-audit-")));
  for (const signal of ["SIGINT", "SIGTERM"])
    process.on(signal, () => context.reportFailure(`interrupted by ${signal}`));
  const audit = new Audit(context);
  try {
    await Promise.race([audit.runAudit(), context.failure]);
    await rm(context.directory, { recursive: true });
    return 0;
  } catch (error) {
    console.error(error);
    await writeFile(join(context.directory, "record.json"), JSON.stringify(audit.operations?.record ?? null));
    console.error(`seed ${options.seed} failed; the record, the logs and the data are in ${context.directory}`);
    return 1;
  }
}

// Exiting kills the child processes, and ends the operations that wait for them.
process.exit(
  await runMain().catch((error: Error) => {
    console.error(`error: ${error.message}`);
    return 2;
  }),
);
