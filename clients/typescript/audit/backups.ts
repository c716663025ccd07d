/** Takes backups during the faults of a round, and reads the logs of a cluster that is restored from one of them. */

import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as delay } from "node:timers/promises";

import { Client, type ClusterKeys } from "ssc-client";

import { type Context, stopProcess } from "./context.js";
import { readServiceLog } from "./operations.js";
import { Random } from "./random.js";
import type { RoundRecord, Service } from "./record.js";

const MAX_PAUSE_MS = 4000;

export class Backups {
  private readonly backups: { id: string; startMs: number; binary: string }[] = [];
  private readonly random: Random;
  private readonly storeArguments: string[];
  private readonly task: Promise<void>;
  private isStopping = false;

  /** Starts to take one backup after another. */
  constructor(
    private readonly context: Context,
    private readonly clusterPath: string,
    round: number,
  ) {
    this.random = new Random(`backups ${context.options.seed} ${round}`);
    this.storeArguments = ["--store", join(context.directory, "backups")];
    this.task = context.watchTask(this.createBackups());
  }

  /** Resolves when a backup that has started after this call is complete. */
  async stopBackups(): Promise<void> {
    this.isStopping = true;
    await this.context.waitForTask("a backup is complete", this.task);
  }

  /** Restores one backup, and adds it to `record`. `check` gets a function that returns whether its logs have grown. */
  async checkRestore(record: RoundRecord, check: (readLogs: () => Promise<boolean[]>) => Promise<void>): Promise<void> {
    const { context, storeArguments, clusterPath } = this;
    const index = this.random.drawInteger(this.backups.length);
    const [{ id, startMs, binary }, path] = [this.backups[index]!, join(context.directory, "restored")];
    const keptCount = `${this.backups.length - index}`;
    await context.runCommand(["backup", "prune", "--keep", keptCount, ...storeArguments, "--cluster", clusterPath]);
    const target = ["--local", path, "--replicas", "1"];
    // A backup is restored by the release that has created it.
    const currentBinary = context.binary;
    context.binary = binary;
    await context.runCommand(["backup", "restore", id, ...storeArguments, "--source", clusterPath, ...target]);
    const server = context.startServer("restored", ["dev", "--data-dir", path]);
    context.binary = currentBinary;
    const readUrl = async () => (await readFile(join(path, "gateway.url"), "utf8").catch(() => "")).trim() || undefined;
    const gateways = [await context.waitUntil("the restored cluster serves", readUrl)];
    const { output } = await context.runCommand<ClusterKeys>([
      "cluster",
      "export",
      "--cluster",
      `${path}/cluster.toml`,
    ]);
    const client = new Client({ clusterKeys: output, gateways, timeoutMs: context.options.timeoutMs });
    const services = record.services.map((service): Service => ({ ...service, log: [] }));
    record.restores.push({ backup: id, startMs, services });
    await check(() => Promise.all(services.map((service) => readServiceLog(client, service))));
    await stopProcess(server, "SIGTERM");
    await rm(path, { recursive: true });
  }

  private async createBackups(): Promise<void> {
    for (let isLast = false; !isLast;) {
      await delay(this.random.drawInteger(MAX_PAUSE_MS));
      const [command, startMs] = [["backup", "create", "--cluster", this.clusterPath], performance.now()];
      // A fault may fail a backup. The last one starts after the faults, and must succeed.
      isLast = this.isStopping;
      const { binary } = this.context;
      const { code, output } = await this.context.runCommand<{ backup: string }>(
        [...command, ...this.storeArguments],
        isLast ? [0] : [0, 1],
      );
      if (code === 0) this.backups.push({ id: output.backup, startMs, binary });
    }
  }
}
