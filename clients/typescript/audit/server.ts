/** The long-running `ssc` processes: gateways and replicas. */

import type { ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { cp, readFile, readdir, rename, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { dirname, join } from "node:path";

import { type Context, hasExited, stopProcess } from "./context.js";

const PORT_BLOCK_SIZE = 125;
const PORT_BLOCK_COUNT = 4;
export const METRICS_TOKEN = "audit-metrics-token-for-loopback";

/** Returns the first of `PORT_BLOCK_SIZE - 1` free ports. A listener before them excludes concurrent audits. */
export async function reservePorts(firstPort: number): Promise<number> {
  const bindPort = (port: number) => {
    const server = createServer().listen(port, "127.0.0.1").unref();
    return once(server, "listening").then(
      () => server,
      () => undefined,
    );
  };
  for (let block = 0; block < PORT_BLOCK_COUNT; block++) {
    const port = firstPort + block * PORT_BLOCK_SIZE;
    if (!(await bindPort(port))) continue;
    const others = await Promise.all(Array.from({ length: PORT_BLOCK_SIZE - 1 }, (_, i) => bindPort(port + 1 + i)));
    others.forEach((server) => server?.close());
    if (others.every(Boolean)) return port + 1;
  }
  throw new Error(`no block of ${PORT_BLOCK_SIZE} ports from --first-port ${firstPort} on is free`);
}

/** A process that fails the run if it exits by itself. */
export abstract class Server {
  /** Whether an operation removes it, after which it exits by itself. */
  mayExit = false;
  protected child: ChildProcess | undefined;

  constructor(
    protected readonly context: Context,
    readonly name: string,
  ) {}

  get pid(): number | undefined {
    return this.child?.pid;
  }

  /** Returns the exit code. */
  async stopServer(signal: NodeJS.Signals = "SIGKILL"): Promise<number | null> {
    const child = this.releaseProcess();
    if (child) await this.context.waitForTask(`${this.name} exits`, stopProcess(child, signal));
    return child?.exitCode ?? null;
  }

  /** Returns the process, which may exit from now on. */
  releaseProcess(): ChildProcess | undefined {
    const child = this.child;
    this.child = undefined;
    return child;
  }

  protected spawnProcess(commandArguments: string[]): ChildProcess {
    const child = this.context.startServer(this.name, commandArguments);
    child.on("exit", (code, signal) => {
      if (this.child !== child || this.mayExit) return;
      this.context.reportFailure(new Error(`${this.name} exited with ${code ?? signal}`));
    });
    return (this.child = child);
  }
}

export class Gateway extends Server {
  readonly url: string;

  constructor(
    context: Context,
    private readonly clusterPath: string,
    private readonly port: number,
  ) {
    super(context, `gateway-${port}`);
    this.url = `http://127.0.0.1:${port}`;
  }

  async startServer(): Promise<void> {
    const limits = ["--rate-limit", "0", "--max-client-connections", "16384"];
    this.spawnProcess(["gateway", "--cluster", this.clusterPath, "--listen", `127.0.0.1:${this.port}`, ...limits]);
    await this.context.waitUntil(`${this.name} listens`, () => fetchText(`${this.url}/v1/health`));
  }

  /** Returns whether a public query of `service` gets the status for an unavailable group. */
  async checkUnavailable(service: string): Promise<boolean> {
    const response = await fetch(`${this.url}/v1/query/${service}/get_position`);
    await response.arrayBuffer();
    return response.status === 503;
  }
}

/** A way to take a replica out of its group that leaves its data intact. A partition spares client connections. */
export type Interruption = "Kill" | "Pause" | "Partition";

export interface ReplicaLocation {
  group: number;
  member: number;
  /** The copy of the cluster file, beside which the keys and the data are. */
  clusterPath: string;
  port: number;
  metricsPort: number;
}

export class Replica extends Server {
  readonly id: string;
  readonly dataPath: string;
  readonly keyPath: string;
  private readonly snapshotPath: string;
  /** Whether it starts with `ssc node join`. */
  isJoining = false;
  private output = "";

  constructor(
    context: Context,
    readonly location: ReplicaLocation,
  ) {
    super(context, `replica-${location.group}.${location.member}-${location.port}`);
    this.id = `${location.group}.${location.member}`;
    this.dataPath = join(dirname(location.clusterPath), "data", this.id);
    this.keyPath = join(dirname(location.clusterPath), "keys", `${this.id}.key`);
    this.snapshotPath = `${this.dataPath}.snapshot`;
  }

  startServer(): void {
    const { clusterPath, port, metricsPort } = this.location;
    this.output = "";
    const child = this.spawnProcess([
      ...(this.isJoining ? ["node", "join", "--json", "--address", `127.0.0.1:${port}`] : ["node", "run"]),
      ...["--cluster", clusterPath, "--replica", this.id, "--enable-partitions", "--parent-pid", `${process.pid}`],
      ...["--metrics-port", `${metricsPort}`, "--metrics-token-file", join(this.context.directory, "metrics.token")],
      // A small cache is full early in a soak, and makes reads reach the files.
      ...["--cache-bytes", `${8 << 20}`, "--release-dir", this.context.directory],
    ]);
    child.stdout!.on("data", (data: Buffer) => this.child === child && (this.output += data.toString()));
  }

  /** Returns the argument for `ssc node replace` that `ssc node join` prints. */
  async readNewMember(): Promise<string> {
    await this.context.waitUntil(`${this.name} prints its key`, () => this.output.includes("\n"));
    return (JSON.parse(this.output.split("\n")[0]!) as { member: string }).member;
  }

  /** Returns whether it has ever fetched a state because its peers had trimmed their logs. */
  async checkStateSync(): Promise<boolean> {
    return (await readFile(join(this.context.directory, `${this.name}.log`))).includes("state sync starts checkpoint");
  }

  /** Resolves when `interruption` is in effect. */
  async startInterruption(interruption: Interruption): Promise<void> {
    if (interruption === "Kill") await this.stopServer();
    else if (interruption === "Partition") await this.setPartition(true);
    else {
      this.child!.kill("SIGSTOP");
      await this.context.waitUntil(`${this.name} is paused`, () => this.checkPause());
    }
  }

  async endInterruption(interruption: Interruption): Promise<void> {
    if (interruption === "Kill") this.startServer();
    else if (interruption === "Partition") await this.setPartition(false);
    else this.child!.kill("SIGCONT");
  }

  /** Copies the data directory while the process is paused, as a snapshot of its disk would. It keeps an older copy. */
  async createSnapshot(): Promise<void> {
    if (existsSync(this.snapshotPath)) return;
    await this.startInterruption("Pause");
    await cp(this.dataPath, this.snapshotPath, { recursive: true });
    await this.endInterruption("Pause");
  }

  /** Deletes the data directory of a stopped replica and, unless `isRollback` puts it in its place, the snapshot. */
  async discardData(isRollback: boolean): Promise<void> {
    await rm(this.dataPath, { recursive: true });
    await (isRollback
      ? rename(this.snapshotPath, this.dataPath)
      : rm(this.snapshotPath, { recursive: true, force: true }));
  }

  /** Returns what the replica reports in its metrics, or `undefined` if it does not answer. */
  async fetchStatus() {
    const metrics = await fetchText(`http://127.0.0.1:${this.location.metricsPort}/metrics`);
    if (metrics === undefined) return undefined;
    const getGauge = (name: string) => Number(new RegExp(`^${name}\\{.*\\} (\\S+)$`, "m").exec(metrics)![1]);
    return {
      phase: /^ssc_phase\{.*phase="(\w+)".*\} 1(\.0)?$/m.exec(metrics)![1]!,
      epoch: getGauge("ssc_epoch"),
      groupSize: getGauge("ssc_group_size"),
      protocolVersion: getGauge("ssc_protocol_version"),
      height: getGauge("ssc_height"),
      isLeader: getGauge("ssc_leader") === 1,
    };
  }

  /** Returns the first status with the phase `serving`. */
  async waitUntilServing() {
    let status: Awaited<ReturnType<Replica["fetchStatus"]>>;
    const pollStatus = async () => (status = await this.fetchStatus())?.phase === "serving" && status;
    return this.context.waitUntil(`${this.name} serves`, pollStatus).catch((cause: unknown) => {
      throw new Error(`the last status of ${this.name} is ${JSON.stringify(status)}`, { cause });
    });
  }

  /** The replica echoes the length of the request once it has cut or restored its connections. */
  private async setPartition(isPartitioned: boolean): Promise<void> {
    const request = String.fromCharCode(0, Number(isPartitioned));
    const length = String.fromCharCode(request.length);
    this.output = "";
    this.child!.stdin!.write(length + request);
    await this.context.waitUntil(`${this.name} confirms its partition`, () => this.output.includes(length));
  }

  private async checkPause(): Promise<boolean> {
    const tasks = `/proc/${this.pid}/task`;
    // A thread can end between the listing and the read.
    const readState = (task: string) => readFile(`${tasks}/${task}/status`, "utf8").catch(() => "");
    const states = await Promise.all((await readdir(tasks)).map(readState));
    return hasExited(this.child!) || states.every((state) => /^State:\s+T/m.test(state));
  }
}

async function fetchText(url: string): Promise<string | undefined> {
  try {
    const headers = { Authorization: `Bearer ${METRICS_TOKEN}` };
    const response = await fetch(url, { headers, signal: AbortSignal.timeout(5000) });
    const text = await response.text();
    return response.ok ? text : undefined;
  } catch {
    return undefined;
  }
}
