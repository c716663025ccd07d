import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import * as ssc from "ssc-client";

import { CounterCalls } from "./bindings/counter.js";
import { Cluster, ROOT, forwardRequest, startHttpServer } from "./harness.js";

test("a client with old keys follows a service into an added group that has changed its key", async (context) => {
  const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
  context.after(() => cluster.stopCluster());
  const [oldKeys, signer] = [await cluster.exportKeys(), await cluster.loadDeveloperKey()];
  const createClient = (clusterKeys = oldKeys) =>
    new ssc.Client({ clusterKeys, signer, gateways: [cluster.ready.gateway] });
  const [client, counter] = [createClient(), new CounterCalls("dev/counter")];
  await cluster.runCommand("deploy", "dev/counter", join(ROOT, "examples/modules/counter.wasm"));
  assert.equal(await client.update(counter.add(1n)), 1n);

  await cluster.runCommand("cluster", "grow", "--groups=3");
  await cluster.runCommand("service", "move", "dev/counter", "--group=2");
  await cluster.runCommand("registry", "rotate-key", "2");
  assert.equal(await client.update(counter.add(1n)), 2n);
  const anonymousClient = new ssc.Client({ clusterKeys: oldKeys, gateways: [cluster.ready.gateway] });
  assert.equal(await anonymousClient.query(counter.getCount()), 2n);

  const storedRequest = structuredClone(await client.prepareUpdate(counter.add(1n)));
  assert.equal(storedRequest.group, 2);
  assert.equal((await createClient().submit(storedRequest)).kind, "replied");
  assert.equal((await createClient().lookup(storedRequest)).kind, "replied");
  await assert.rejects(createClient().submit({ ...storedRequest, group: 3 }), ssc.UnknownOutcomeError);

  const newKeys = await cluster.exportKeys();
  assert.deepEqual([oldKeys.groups.length, newKeys.groups.length], [1, 3]);
  assert.equal(await createClient(newKeys).query(counter.getCount()), 3n);
});

test("clients with old and new keys find the services of retired groups", async (context) => {
  const cluster = await Cluster.startCluster("dev", "--groups=3", "--replicas=1");
  context.after(() => cluster.stopCluster());
  const [oldKeys, signer] = [await cluster.exportKeys(), await cluster.loadDeveloperKey()];
  const createClient = (clusterKeys = oldKeys) =>
    new ssc.Client({ clusterKeys, signer, gateways: [cluster.ready.gateway], requestLifetimeMs: 5000 });
  const names = Array.from({ length: 8 }, (_, index) => `dev/counter${index}`);
  const groups = await Promise.all(names.map((name) => ssc.routeService(oldKeys, name)));
  assert.equal(new Set(groups).size, 3);
  await cluster.runCommand("registry", "set-limits", "outcome_retention_ms=1000");
  for (const name of names) await cluster.runCommand("deploy", name, join(ROOT, "examples/modules/counter.wasm"));
  const addToAll = async (client: ssc.Client, expectedCount: bigint) => {
    for (const name of names) assert.equal(await client.update(new CounterCalls(name).add(1n)), expectedCount);
  };
  const [idleClient, recentClient] = [createClient(), createClient()];
  await addToAll(idleClient, 1n);
  for (const name of names) await recentClient.query(new CounterCalls(name).getCount());

  const earlyRequest = await recentClient.prepareUpdate(new CounterCalls(names[groups.indexOf(1)]!).add(0n));
  assert.equal((await recentClient.submit(earlyRequest)).kind, "replied");

  await cluster.runCommand("registry", "rotate-key", "2");
  await cluster.runCommand("cluster", "shrink", "1", "2");
  await addToAll(createClient(), 2n);

  // This client takes the retired groups for hosts. The new host certifies that its request never ran.
  const lateRequest = await recentClient.prepareUpdate(new CounterCalls(names[groups.indexOf(1)]!).add(1n));
  assert.equal(lateRequest.group, 1);
  assert.equal((await createClient().lookup(lateRequest)).kind, "moved");
  assert.equal((await createClient().submit(lateRequest)).kind, "moved");
  const earlyClient = new ssc.Client({ clusterKeys: oldKeys, gateways: [cluster.ready.gateway], timeoutMs: 3000 });
  await assert.rejects(earlyClient.submit(earlyRequest), ssc.UnknownOutcomeError);
  for (const name of names) assert.equal(await recentClient.update(new CounterCalls(name).add(0n)), 2n);

  const newKeys = await cluster.exportKeys();
  assert.equal(await ssc.routeService(newKeys, names[groups.indexOf(2)]!), 0);
  await addToAll(createClient(newKeys), 3n);

  // With the default `outcome_retention_ms`, a client has been idle for this long when it meets a retired group.
  const readTimeMs = Date.now;
  const clock = context.mock.method(Date, "now", () => readTimeMs() + 240_000);
  const operation = addToAll(idleClient, 4n);
  await operation.finally(() => clock.mock.restore());

  // A new client signs no update for a retired group, which could not prove that it never ran.
  const name = names[groups.indexOf(2)]!;
  const counter = new CounterCalls(name);
  const request = await createClient().prepareUpdate(counter.add(1n));
  assert.equal(request.group, 0);
  assert.equal((await createClient().submit(request)).kind, "replied");

  // An outage fails the first route checks of a read. At one check per quarter of the timeout, none would follow.
  let routeRequestCount = 0;
  const gateways = [
    await startHttpServer(context, (request, response) => {
      if (request.url!.startsWith("/v1/routes") && ++routeRequestCount <= 4) response.writeHead(503).end();
      else forwardRequest(cluster.ready.gateway, request, response);
    }),
  ];
  assert.equal(await new ssc.Client({ clusterKeys: oldKeys, gateways }).query(counter.getCount()), 5n);

  // The service has left the added group of a stored request, and the retired group of its slot cannot certify that key.
  await cluster.runCommand("cluster", "grow", "--groups=4");
  await cluster.runCommand("service", "move", name, "--group=3");
  assert.equal(await idleClient.query(counter.getCount()), 5n);
  // The added group has the routes of the retired ones from their successor.
  await cluster.runWithPausedGroups([0], async () => assert.equal(await createClient().query(counter.getCount()), 5n));
  const storedRequest = structuredClone(await idleClient.prepareUpdate(counter.add(1n)));
  await cluster.runCommand("service", "move", name, "--group=0");
  assert.equal((await createClient().submit(storedRequest)).group, 3);
});
