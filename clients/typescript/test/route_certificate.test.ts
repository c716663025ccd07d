/** How a new client reaches a moved service while the groups that it has left are paused. */

import assert from "node:assert/strict";
import { copyFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { after, test } from "node:test";
import { setTimeout as delay } from "node:timers/promises";

import * as ssc from "ssc-client";

import { computeNameHash } from "../src/request.js";
import { verifyRouteCertificate } from "../src/route_certificate.js";
import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT, forwardRequest, startHttpServer, startServer } from "./harness.js";

const NAME = "dev/moving";
const service = new TestServiceCalls(NAME);
const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
const originalPid = cluster.ready.replicas[0]!.pid;
after(async () => {
  process.kill(originalPid, "SIGCONT");
  await cluster.stopCluster();
});
const [oldKeys, signer] = [await cluster.exportKeys(), await cluster.loadDeveloperKey()];
await cluster.runCommand("deploy", NAME, join(ROOT, "examples/modules/test-service.wasm"));
await cluster.runCommand("cluster", "grow", "--groups=3");
await cluster.runCommand("registry", "rotate-key", "0");
for (const group of [0, 1, 2]) await cluster.runCommand("service", "move", NAME, `--group=${group}`);
const [newKeys, hash] = [await cluster.exportKeys(), await computeNameHash(NAME)];
// The cluster file of the gateway has only the address of group 0, so it must learn the added groups first.
await new ssc.Client({ clusterKeys: oldKeys, gateways: [cluster.ready.gateway] }).query(service.listLines());
process.kill(originalPid, "SIGSTOP");

async function fetchCertificate(): Promise<Uint8Array> {
  for (const deadlineMs = performance.now() + 120_000; ; await delay(100)) {
    const response = await fetch(`${cluster.ready.gateway}/v1/routes?group=0&service=${NAME}`);
    const certificate = new Uint8Array(await response.arrayBuffer());
    assert.equal(response.status, 200);
    if (certificate.length > 0) return certificate;
    assert.ok(performance.now() < deadlineMs, "the gateway finds no certificate");
  }
}

test("only the key, the epoch and the cluster of a group verify its routes", async () => {
  const certificate = await fetchCertificate();
  const expected = await verifyRouteCertificate(newKeys, 0, hash, certificate);
  assert.ok(expected.route.group > 0);
  assert.equal(expected.firstKey, newKeys.groups[expected.route.group]!.key);
  const laterGroups = newKeys.groups.map((group) => ({ ...group, epoch: group.epoch + 1 }));
  for (const keys of [oldKeys, { ...newKeys, groups: laterGroups }, { ...newKeys, cluster: "00".repeat(16) }]) {
    await assert.rejects(verifyRouteCertificate(keys, 0, hash, certificate), ssc.VerificationError);
  }
  await assert.rejects(verifyRouteCertificate(newKeys, 1, hash, certificate), ssc.VerificationError);
  await assert.rejects(verifyRouteCertificate(newKeys, 0, hash ^ (1n << 63n), certificate), ssc.VerificationError);
  for (const [index, byte] of certificate.entries()) {
    await verifyRouteCertificate(newKeys, 0, hash, certificate.with(index, byte ^ 1)).then(
      (actual) => assert.deepEqual(actual, expected),
      (error: unknown) => assert.ok(error instanceof ssc.VerificationError, String(error)),
    );
  }
});

test("new clients with old and new keys reach a moved service without its original group", async () => {
  await fetchCertificate();
  for (const [index, clusterKeys] of [oldKeys, newKeys].entries()) {
    const createClient = () => new ssc.Client({ clusterKeys, signer, gateways: [cluster.ready.gateway] });
    const subscription = await createClient().subscribe(NAME, { decode: (item) => item });
    const [client, groups] = [createClient(), [] as number[]];
    await client.update(service.emitEvents("event", 1, 1), { onPrepared: ({ group }) => void groups.push(group) });
    assert.ok(!groups.includes(0), `the update was signed for groups ${groups.join()}`);
    const events = subscription[Symbol.asyncIterator]();
    assert.equal((await events.next()).value?.index, index);
    await events.return();

    const storedRequest = structuredClone(await client.prepareUpdate(service.append("line")));
    assert.equal((await createClient().submit(storedRequest)).kind, "replied");
    assert.equal((await createClient().query(service.listLines())).filter((line) => line === "line").length, index + 1);
  }
});

test("a first update reaches a moved service although the first gateway is silent or reaches no group", async (context) => {
  await fetchCertificate();
  // A new gateway with the first cluster file knows only the paused group.
  await copyFile(resolve(cluster.directory, cluster.ready.cluster), join(cluster.directory, "first.toml"));
  const server = await startServer(cluster.directory, [
    "gateway",
    "--cluster=first.toml",
    "--listen=127.0.0.1:0",
    "--timeout-s=1",
  ]);
  context.after(server.stopServer);
  for (const firstGateway of [server.line.split("=")[1]!, await startHttpServer(context, () => {})]) {
    const client = new ssc.Client({ clusterKeys: newKeys, signer, gateways: [firstGateway, cluster.ready.gateway] });
    await client.update(service.append("first"), { onPrepared: ({ group }) => assert.notEqual(group, 0) });
  }
});

test("a first update reaches a moved service although its gateway fails nine route requests in a row", async (context) => {
  await fetchCertificate();
  let routeRequestCount = 0;
  const gateway = await startHttpServer(context, (request, response) => {
    if (request.url!.startsWith("/v1/routes") && ++routeRequestCount <= 9) response.writeHead(502).end();
    else forwardRequest(cluster.ready.gateway, request, response);
  });
  await new ssc.Client({ clusterKeys: newKeys, signer, gateways: [gateway] }).update(service.append("late"));
});
