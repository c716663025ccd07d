/** Samples resources and latencies during a long run, and checks that they stay flat. */

import { readFile, readdir, stat } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as delay } from "node:timers/promises";

import type { Cluster } from "./cluster.js";
import { type Context, printProgress } from "./context.js";
import { isLongLived } from "./faults.js";
import type { Operation, RoundRecord } from "./record.js";
import type { Server } from "./server.js";

const SAMPLE_INTERVAL_MS = 5000;
const FAULT_FREE_INTERVAL_MS = 8000;
const MIB = 1 << 20;

/** How far the median of the last third may exceed that of the middle third. Growth from 0 gives a factor of 1.67. */
const TOLERANCES = {
  "resident MiB": { factor: 1.1, margin: 8 },
  "heap MiB": { factor: 1.1, margin: 16 },
  "disk MiB": { factor: 1.2, margin: 8 },
  "file descriptors": { factor: 1.1, margin: 8 },
  "p99 ms": { factor: 1.5, margin: 25 },
};

type Quantity = keyof typeof TOLERANCES;

/** Returns the medians of the three thirds of `samples`, and whether the last is within the tolerance. */
export function computeTrend(quantity: Quantity, samples: number[]): { medians: number[]; isFlat: boolean } {
  const getBoundary = (third: number) => Math.round((third * samples.length) / 3);
  const medians = [0, 1, 2].map((third) =>
    computeQuantile(samples.slice(getBoundary(third), getBoundary(third + 1)), 0.5),
  );
  const { factor, margin } = TOLERANCES[quantity];
  // The first third is left out, because caches and retention periods fill during it. NaN is not flat.
  return { medians, isFlat: medians[2]! <= medians[1]! * factor + margin };
}

function computeQuantile(values: number[], fraction: number): number {
  return values.toSorted((left, right) => left - right)[Math.floor(fraction * values.length)] ?? NaN;
}

export class SoakMonitor {
  private readonly series = new Map<string, { quantity: Quantity; samples: number[] }>();
  private readonly sampler: Promise<void>;
  private isStopping = false;

  constructor(
    private readonly context: Context,
    private readonly cluster: Cluster,
    private readonly gateway: Server,
  ) {
    this.sampler = context.watchTask(this.runSampler());
  }

  /** Lets the load run without a fault. Returns a function that samples the latencies once all have their answers. */
  async runFaultFreeInterval(): Promise<(record: RoundRecord) => void> {
    await Promise.all(this.cluster.replicas.map((replica) => replica.waitUntilServing()));
    await delay(FAULT_FREE_INTERVAL_MS / 4);
    const startMs = performance.now();
    await delay(FAULT_FREE_INTERVAL_MS);
    return ({ operations }) => {
      const computeP99 = (selected: Operation[]) => {
        const getLatencyMs = ({ answers, startMs }: Operation) => answers[0]!.timeMs - startMs;
        return Math.round(computeQuantile(selected.map(getLatencyMs), 0.99));
      };
      const timed = operations.filter((it) => it.kind === "Read" || (it.kind === "Update" && it.isTimed));
      const [readMs, updateMs] = ["Read", "Update"].map((kind) =>
        computeP99(timed.filter((it) => it.kind === kind && it.startMs > startMs)),
      );
      this.addSample("reads between faults", "p99 ms", readMs!);
      this.addSample("updates between faults", "p99 ms", updateMs!);
      printProgress(
        `p99: reads ${readMs} ms and updates ${updateMs} ms between faults, ${computeP99(timed)} ms overall`,
      );
    };
  }

  /** Samples the audit's own heap. Between two rounds it holds no record, and Node has run with `--expose-gc`. */
  sampleHeap(): void {
    globalThis.gc!();
    this.addSample("audit", "heap MiB", process.memoryUsage().heapUsed / MIB);
  }

  async stopSampling(): Promise<void> {
    this.isStopping = true;
    await this.sampler;
  }

  checkTrends(): void {
    const growing: string[] = [];
    console.log(`${"median in each third of the run".padEnd(48)}   first  middle    last     max`);
    for (const [name, { quantity, samples }] of this.series) {
      const { medians, isFlat } = computeTrend(quantity, samples);
      const cells = [...medians, Math.max(...samples)].map((value) => value.toFixed(0).padStart(8));
      console.log(name.padEnd(48) + cells.join(""));
      if (!isFlat) growing.push(name);
    }
    if (growing.length > 0) throw new Error(`these are not flat: ${growing.join("; ")}`);
  }

  private async runSampler(): Promise<void> {
    for (; !this.isStopping; await delay(SAMPLE_INTERVAL_MS)) {
      const { replicas } = this.cluster;
      for (const { name, pid } of [...replicas.filter((it) => isLongLived(this.context, it)), this.gateway]) {
        const residentKib = Number(/^VmRSS:\s+(\d+)/m.exec(await readFile(`/proc/${pid}/status`, "utf8"))![1]);
        this.addSample(name, "resident MiB", residentKib / 1024);
        // Only root may list the descriptors of a process that is not dumpable.
        const { size: descriptorCount } = await stat(`/proc/${pid}/fd`);
        if (descriptorCount === 0) throw new Error("counting file descriptors needs Linux 6.2");
        this.addSample(name, "file descriptors", descriptorCount);
      }
      const diskBytes = await Promise.all(replicas.map(({ dataPath }) => measureDirectory(dataPath)));
      this.addSample("largest data directory", "disk MiB", Math.max(...diskBytes) / MIB);
    }
  }

  private addSample(subject: string, quantity: Quantity, value: number): void {
    const name = `${subject}, ${quantity}`;
    if (!this.series.has(name)) this.series.set(name, { quantity, samples: [] });
    this.series.get(name)!.samples.push(value);
  }
}

/** Files and the directory itself can be deleted meanwhile. */
async function measureDirectory(path: string): Promise<number> {
  const names = await readdir(path, { recursive: true }).catch(() => []);
  const files = await Promise.all(names.map((name) => stat(join(path, name)).catch(() => undefined)));
  return files.reduce((sum, file) => sum + (file?.size ?? 0), 0);
}
