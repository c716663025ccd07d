/** What all parts of one run share: its options, its directory, its child processes and its first failure. */

import { type ChildProcess, type SpawnOptions, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, createReadStream, openSync } from "node:fs";
import { stat } from "node:fs/promises";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as delay } from "node:timers/promises";

import type { Options } from "./options.js";

export class Context {
  /** Rejects with the first error of any background task or process. */
  readonly failure: Promise<never>;
  reportFailure!: (error: unknown) => void;
  /** The `ssc` of new processes. An upgrade of the cluster replaces it. */
  binary: string;
  private readonly children = new Set<ChildProcess>();

  constructor(
    readonly options: Options,
    readonly directory: string,
  ) {
    this.binary = options.ssc;
    this.failure = new Promise((_, reject) => (this.reportFailure = reject));
    process.on("exit", () => void this.killChildren());
  }

  /** Returns `task`, whose error also fails the run at once. */
  watchTask<T>(task: Promise<T>): Promise<T> {
    task.catch(this.reportFailure);
    return task;
  }

  /** Returns the first result of `poll` that is not `undefined` or `false`. The timeout detects a halt. */
  async waitUntil<T>(condition: string, poll: () => Promise<T | undefined | false> | T | undefined | false) {
    for (const deadlineMs = performance.now() + this.options.timeoutMs; ; await delay(10)) {
      const result = await poll();
      if (result !== undefined && result !== false) return result;
      if (performance.now() > deadlineMs) throw new Error(`timeout while waiting until ${condition}`);
    }
  }

  /** Returns the result of `task`, which has no timeout of its own. */
  async waitForTask<T>(condition: string, task: Promise<T>): Promise<T> {
    let isSettled = false;
    const [result] = await Promise.all([
      task.finally(() => (isSettled = true)),
      this.waitUntil(condition, () => isSettled),
    ]);
    return result;
  }

  /** Starts `ssc`, and appends its standard error, and with `logsOutput` its standard output, to the log `logName`. */
  startServer(logName: string, commandArguments: string[], logsOutput = false): ChildProcess {
    const log = openSync(join(this.directory, `${logName}.log`), "a");
    const child = this.spawnChild(commandArguments, ["pipe", logsOutput ? log : "pipe", log]);
    closeSync(log);
    return child;
  }

  /** Returns a function that returns all that has been appended to the logs `logNames` since this call. */
  async followLogs(logNames: string[]): Promise<() => Promise<string>> {
    const readSize = async (path: string) => (await stat(path).catch(() => undefined))?.size ?? 0;
    const openLog = async (path: string) => ({ path, offset: await readSize(path), content: "" });
    const logs = await Promise.all(logNames.map((name) => openLog(join(this.directory, `${name}.log`))));
    const readLog = async (log: (typeof logs)[number]) => {
      const [start, size] = [log.offset, await readSize(log.path)];
      if (size > start) log.content += await text(createReadStream(log.path, { start, end: size - 1 }));
      log.offset = size;
      return log.content;
    };
    return async () => (await Promise.all(logs.map(readLog))).join("");
  }

  /** Runs `ssc` with `--json`, and returns its last line. */
  async runCommand<T>(commandArguments: string[], expectedCodes = [0]): Promise<{ code: number; output: T }> {
    const child = this.spawnChild([...commandArguments, "--json"], ["ignore", "pipe", "pipe"]);
    const [stdout, stderr] = await Promise.all([text(child.stdout!), text(child.stderr!), once(child, "close")]);
    const code = child.exitCode ?? -1;
    if (!expectedCodes.includes(code)) {
      throw new Error(`ssc ${commandArguments.join(" ")} exited with ${code}: ${stdout}${stderr}`);
    }
    return { code, output: JSON.parse(stdout.trim().split("\n").at(-1)!) as T };
  }

  async killChildren(): Promise<void> {
    await Promise.all([...this.children].map((child) => stopProcess(child, "SIGKILL")));
  }

  private spawnChild(commandArguments: string[], stdio: SpawnOptions["stdio"]): ChildProcess {
    // In the audit's process group, a paused replica would get SIGHUP when the shell that started the audit exits.
    const child = spawn(this.binary, commandArguments, { stdio, detached: true });
    child.on("error", this.reportFailure).on("spawn", () => this.children.add(child));
    return child.on("exit", () => this.children.delete(child));
  }
}

export function hasExited(child: ChildProcess): boolean {
  return child.exitCode !== null || child.signalCode !== null;
}

/** Sends `signal` before it returns, and resolves when the process has exited. */
export async function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (!hasExited(child) && child.kill(signal)) await once(child, "exit");
}

export function printProgress(message: string): void {
  console.log(`${(performance.now() / 1000).toFixed(1).padStart(7)} s: ${message}`);
}
