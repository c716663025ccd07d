/** Runs the `ssc` binary that the variable `SSC` names, and proxies that stand for faulty gateways. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import {
  type IncomingMessage,
  type RequestListener,
  type ServerResponse,
  createServer,
  request as sendRequest,
} from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { setTimeout as delay } from "node:timers/promises";
import { promisify } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { type ClusterKeys, SigningKey, decodeHex } from "ssc-client";

import { Exchange } from "../src/transport.js";

export const ROOT = resolve(import.meta.dirname, "../../../..");
export const SSC = resolve(process.env.SSC ?? join(ROOT, "target/debug/ssc"));
export const ENVIRONMENT = { ...process.env, SSC, SSC_CLUSTER: undefined, SSC_KEY: undefined };
export const runProgram = promisify(execFile);

/** The first line of `ssc dev --json` and of `ssc demo --serve --json`. */
export interface ReadyEvent {
  event: string;
  cluster: string;
  key: string;
  gateway: string;
  app: string;
  replicas: { replica: string; pid: number }[];
}

/** Starts `ssc` and returns its first line, and a function that stops it. */
export async function startServer(directory: string, commandArguments: string[]) {
  const child = spawn(SSC, commandArguments, {
    cwd: directory,
    env: ENVIRONMENT,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  const [line] = (await Promise.race([once(createInterface(child.stdout), "line"), exit])) as unknown[];
  assert.equal(typeof line, "string", `ssc ${commandArguments.join(" ")} exited`);
  const stopServer = async () => {
    child.kill("SIGTERM");
    await exit;
  };
  return { line: line as string, pid: child.pid!, stopServer };
}

export class Cluster {
  private constructor(
    readonly directory: string,
    readonly ready: ReadyEvent,
    private readonly stopServer: () => Promise<void>,
  ) {}

  static async startCluster(...commandArguments: string[]): Promise<Cluster> {
    const directory = await mkdtemp(join(tmpdir(), "ssc-typescript-"));
    const { line, stopServer } = await startServer(directory, [...commandArguments, "--json"]);
    const ready = JSON.parse(line) as ReadyEvent;
    assert.equal(ready.event, "ready", line);
    return new Cluster(directory, ready, stopServer);
  }

  async stopCluster(): Promise<void> {
    await this.stopServer();
    await rm(this.directory, { recursive: true });
  }

  async runCommand<T>(...commandArguments: string[]): Promise<T> {
    const options = { cwd: this.directory, env: { ...ENVIRONMENT, SSC_CLUSTER: this.ready.cluster } };
    const { stdout } = await runProgram(SSC, [...commandArguments, "--json"], options);
    return JSON.parse(stdout.trimEnd().split("\n").at(-1)!) as T;
  }

  exportKeys(): Promise<ClusterKeys> {
    return this.runCommand("cluster", "export");
  }

  async loadDeveloperKey(): Promise<SigningKey> {
    const text = await readFile(resolve(this.directory, this.ready.key), "utf8");
    return SigningKey.fromSeed(decodeHex(/secret_key = "(\w+)"/.exec(text)![1]!));
  }

  /** Runs `operation` while `groups`, which the cluster had at its start, are silent. */
  async runWithPausedGroups(groups: number[], operation: () => Promise<void>): Promise<void> {
    const replicas = this.ready.replicas.filter(({ replica }) => groups.includes(parseInt(replica)));
    replicas.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
    await operation().finally(() => replicas.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  }

  /** Returns the process ID of the leader of `group`. */
  async findLeader(group: number): Promise<number> {
    type Report = { groups: { replicas: { status?: { leader: number } | null }[] }[] };
    const { replicas } = (await this.runCommand<Report>("status")).groups[group]!;
    const name = `${group}.${replicas.find(({ status }) => status)!.status!.leader}`;
    return this.ready.replicas.find(({ replica }) => replica === name)!.pid;
  }
}

/** What a proxy does with a request: respond, or close the connection with `undefined`. */
export type ProxyHandler = (
  relayRequest: () => Promise<Uint8Array>,
  body: Buffer,
  url: string,
) => Promise<Response | undefined>;

/** Returns the URL of a proxy in front of `gateway`. The checks of routes go to `handleRouteCheck`, which relays them by default. */
export function startProxy(
  context: TestContext,
  gateway: string,
  handleRequest: ProxyHandler,
  handleRouteCheck: ProxyHandler = async (relayRequest) => new Response(Buffer.from(await relayRequest())),
): Promise<string> {
  return startHttpServer(context, (request, response) => {
    const respond = async () => {
      const body = await buffer(request);
      const relayRequest = async (): Promise<Uint8Array> => {
        const options = { method: "POST", body, headers: { Accept: "application/octet-stream" } };
        const upstream = await fetch(gateway + request.url, options);
        const bytes = new Uint8Array(await upstream.arrayBuffer());
        return upstream.status > 500 ? relayRequest() : bytes;
      };
      const isRouteCheck = request.url!.startsWith("/v1/routes?");
      const result = await (isRouteCheck ? handleRouteCheck : handleRequest)(relayRequest, body, request.url!);
      if (!result) return response.destroy();
      return response.writeHead(result.status, [...result.headers].flat()).end(Buffer.from(await result.arrayBuffer()));
    };
    respond().catch(() => response.destroy());
  });
}

/** Returns the frames to send in the stead of `frame`, which is a grant if `index` is 0, or `undefined` to close. */
export type FrameHandler = (frame: Buffer, index: number) => Buffer[] | undefined | Promise<Buffer[] | undefined>;

/** Returns the URL of a proxy for the subscriptions of `gateway`. */
export function startEventProxy(context: TestContext, gateway: string, handleFrame: FrameHandler): Promise<string> {
  return startHttpServer(context, (request, response) => {
    const exchange = new Exchange(undefined);
    response.on("close", () => exchange.close());
    const relayFrames = async () => {
      await exchange.postRequest(gateway, request.url!, await buffer(request));
      response.writeHead(200, { "Access-Control-Allow-Origin": "*", "Content-Type": "application/octet-stream" });
      for (let index = 0, frame; (frame = await exchange.readFrame()); index++) {
        const frames = await handleFrame(Buffer.from(frame), index);
        if (!frames) break;
        for (const bytes of frames)
          response.write(Buffer.concat([Buffer.from(Uint32Array.of(bytes.length).buffer), bytes]));
      }
      response.end();
    };
    relayFrames().catch(() => response.destroy());
  });
}

/** Relays `request` to `gateway`, and its answer to `response`. */
export function forwardRequest(gateway: string, request: IncomingMessage, response: ServerResponse): void {
  const { method, headers } = request;
  const upstream = sendRequest(gateway + request.url!, { method, headers }, (answer) =>
    answer.pipe(response.writeHead(answer.statusCode!, answer.headers)),
  );
  request.pipe(upstream.on("error", () => response.destroy()));
}

export async function startHttpServer(context: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function waitUntil(isDone: () => boolean): Promise<void> {
  for (const deadlineMs = performance.now() + 120_000; !isDone(); await delay(20)) {
    assert.ok(performance.now() < deadlineMs, `timeout while waiting until ${String(isDone)}`);
  }
}

/** Also lets the finalizers run. */
export async function collectGarbage(): Promise<void> {
  setFlagsFromString("--expose-gc");
  await delay(10);
  runInNewContext("gc()");
  await delay(10);
}
