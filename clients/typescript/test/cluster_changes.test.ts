/** After each change of a seeded sequence, all kinds of clients with the first keys find every service. */

import assert from "node:assert/strict";
import { copyFile, mkdtemp, readFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { test } from "node:test";

import * as ssc from "ssc-client";

import { Random } from "../audit/random.js";
import { CounterCalls } from "./bindings/counter.js";
import { Cluster, ROOT, forwardRequest, startHttpServer } from "./harness.js";

interface GatewayAnswer {
  outcome?: string;
  reply?: number;
  group: number;
  next_group?: number;
}

const NAMES = ["dev/counter0", "dev/counter1", "dev/counter2", "dev/counter3"];
const CHANGES = ["move", "shrink", "grow", "move", "rotate", "shrink", "move"] as const;

test("clients with the first keys find every service after each change of the cluster", async (context) => {
  const seed = process.env.SSC_SEED ?? "1";
  const [random, faultRandom] = [new Random(seed), new Random(`faults ${seed}`)];
  const cluster = await Cluster.startCluster("dev", "--groups=3", "--replicas=1");
  context.after(() => cluster.stopCluster());
  const [clusterKeys, signer, { gateway }] = [
    await cluster.exportKeys(),
    await cluster.loadDeveloperKey(),
    cluster.ready,
  ];
  const firstFile = join(cluster.directory, "first.toml");
  await copyFile(resolve(cluster.directory, cluster.ready.cluster), firstFile);
  await cluster.runCommand("registry", "set-limits", "outcome_retention_ms=1000");
  for (const name of NAMES) await cluster.runCommand("deploy", name, join(ROOT, "examples/modules/counter.wasm"));

  // It refuses every second route request.
  const lossyGateway = await startHttpServer(context, (request, response) => {
    if (request.url!.startsWith("/v1/routes") && faultRandom.drawOneIn(2)) response.writeHead(502).end();
    else forwardRequest(gateway, request, response);
  });
  const createClient = () => new ssc.Client({ clusterKeys, signer, gateways: [lossyGateway], requestLifetimeMs: 5000 });
  const fetchAnswer = async (path: string, body?: Uint8Array<ArrayBuffer>): Promise<GatewayAnswer> => {
    const response = await fetch(gateway + path, { method: "POST", body });
    return response.status > 502 ? fetchAnswer(path, body) : ((await response.json()) as GatewayAnswer);
  };
  /** Each command gets a copy of the first cluster file without a history. */
  const runWithFirstFile = async (...commandArguments: string[]) => {
    const path = join(await mkdtemp(join(cluster.directory, "client-")), "cluster.toml");
    await copyFile(firstFile, path);
    return cluster.runCommand(...commandArguments, `--cluster=${path}`, `--key=${cluster.ready.key}`);
  };
  const signAndPost = async (name: string, group?: number): Promise<void> => {
    const options = group === undefined ? [] : [`--group=${group}`];
    const commandArguments = ["sign", name, "add", "[1]", "--output=add.request", ...options];
    // With the history, the command skips retired groups.
    await (NAMES.indexOf(name) % 2 ? cluster.runCommand(...commandArguments) : runWithFirstFile(...commandArguments));
    const body = new Uint8Array(await readFile(join(cluster.directory, "add.request")));
    const answer = await fetchAnswer(`/v1/requests${group === undefined ? "" : `?group=${group}`}`, body);
    if (answer.next_group !== undefined) await signAndPost(name, answer.next_group);
  };

  const [activeGroups, oldClient] = [[0, 1, 2], createClient()];
  let [groupCount, expectedCount] = [3, 0];
  for (const change of CHANGES) {
    const [movedName, group] = [random.drawElement(NAMES), random.drawElement(activeGroups.slice(1))];
    if (change === "move") await cluster.runCommand("service", "move", movedName, `--group=${activeGroups.at(-1)}`);
    if (change === "rotate") await cluster.runCommand("registry", "rotate-key", String(group));
    if (change === "grow") {
      activeGroups.push(groupCount++);
      await cluster.runCommand("cluster", "grow", `--groups=${groupCount}`);
    }
    if (change === "shrink") {
      await cluster.runCommand("cluster", "shrink", String(group));
      activeGroups.splice(activeGroups.indexOf(group), 1);
    }

    expectedCount += 4;
    const hosts = [];
    for (const name of NAMES) {
      const call = new CounterCalls(name).add(1n);
      await Promise.all([
        oldClient.update(call),
        createClient().update(call),
        runWithFirstFile("call", name, "add", "[1]"),
        signAndPost(name),
      ]);
      const answer = await fetchAnswer(`/v1/query/${name}/get_count`);
      assert.equal(answer.reply, expectedCount, `seed ${seed}: ${name} after ${change}`);
      hosts.push(answer.group);
    }
    const host = hosts[NAMES.indexOf(movedName)];
    const otherGroups = activeGroups.filter((other) => other !== host);
    await cluster.runWithPausedGroups(otherGroups, async () => {
      assert.equal(await createClient().update(new CounterCalls(movedName).add(0n)), BigInt(expectedCount));
    });
  }
});
