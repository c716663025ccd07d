/** One faulty gateway or one slow link costs a client only time. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";

import * as ssc from "ssc-client";

import { TestServiceCalls } from "./bindings/test-service.js";
import { Cluster, ROOT, startEventProxy, startHttpServer, startProxy, waitUntil } from "./harness.js";

const cluster = await Cluster.startCluster("dev", "--groups=3", "--replicas=1");
after(() => cluster.stopCluster());
const [clusterKeys, signer, { gateway }] = [
  await cluster.exportKeys(),
  await cluster.loadDeveloperKey(),
  cluster.ready,
];
const createClient = (options: Partial<ssc.ClientOptions> = {}) =>
  new ssc.Client({ clusterKeys, signer, gateways: [gateway], ...options });
const relayResponse = async (relayRequest: () => Promise<Uint8Array>) =>
  new Response(Buffer.from(await relayRequest()));

async function deployService(name: string): Promise<TestServiceCalls> {
  await cluster.runCommand("deploy", name, join(ROOT, "examples/modules/test-service.wasm"));
  return new TestServiceCalls(name);
}

test("old route certificates block no update, also with false claims of a retirement", async (context) => {
  const [name, certificates] = ["dev/cycle", new Map<string, Buffer>()];
  const [service, first] = [await deployService(name), await ssc.routeService(clusterKeys, name)];
  const [second, third] = [(first + 1) % 3, (first + 2) % 3];
  for (const [source, destination] of [
    [first, second],
    [second, third],
    [third, second],
  ] as const) {
    await cluster.runCommand("service", "move", name, `--group=${destination}`);
    await cluster.runWithPausedGroups([source], async () => {
      for (let certificate = Buffer.of(); certificate.length === 0; certificates.set(String(source), certificate)) {
        const response = await fetch(`${gateway}/v1/routes?group=${source}&service=${name}`);
        certificate = Buffer.from(await response.arrayBuffer());
      }
    });
  }
  await cluster.runCommand("service", "move", name, `--group=${first}`);
  const claimRetirement = () => Promise.resolve(Response.json({ error: "group_retired" }, { status: 503 }));
  for (const handleRequest of [relayResponse, claimRetirement]) {
    const proxy = await startProxy(context, gateway, handleRequest, (_relayRequest, _body, url) =>
      Promise.resolve(new Response(new Uint8Array(certificates.get(/group=(\d)/.exec(url)![1]!)!))),
    );
    await createClient({ gateways: [proxy, gateway] }).update(service.append("line"));
    await createClient({ gateways: [proxy, gateway] }).query(service.listLines());
  }
  assert.deepEqual(await createClient().query(service.listLines()), ["init", "line", "line"]);
});

test("a gateway that delivers its events late is reported", async (context) => {
  const [service, errors] = [await deployService("dev/late"), [] as string[]];
  const readTimeMs = performance.now.bind(performance);
  let offsetMs = 0;
  context.mock.method(performance, "now", () => readTimeMs() + offsetMs);
  const proxy = await startEventProxy(context, gateway, (frame, index) => {
    offsetMs += index === 1 ? 30_000 : 0;
    return [frame];
  });
  const client = createClient({ gateways: [proxy, gateway], onAttemptError: ({ name }) => errors.push(name) });
  const subscription = await client.subscribe("dev/late", ssc.codec.any);
  context.after(() => subscription.close());
  const event = subscription[Symbol.asyncIterator]().next();
  await createClient().update(service.emitEvents("event", 1, 1));
  assert.equal((await event).value?.index, 0);
  assert.deepEqual(errors, ["EventsWithheldError"]);
});

test("a body that outlasts the attempt timeout gets more time in the next round", async (context) => {
  const [service, timeoutsMs] = [await deployService("dev/slow"), [] as number[]];
  const slowGateway = await startHttpServer(context, (_, response) => void response.write("a"));
  const onAttemptError = ({ message }: Error) => timeoutsMs.push(Number(/within (\d+)/.exec(message)?.[1]));
  const controller = new AbortController();
  const client = createClient({ gateways: [slowGateway], attemptTimeoutMs: 100, timeoutMs: 600_000, onAttemptError });
  const query = client.query(service.listLines(), { signal: controller.signal });
  await waitUntil(() => timeoutsMs.includes(900));
  controller.abort();
  await assert.rejects(query, ssc.UnknownOutcomeError);
});

test("a slow body gets more time beside a gateway that is down, but not beside one that responds", async (context) => {
  const slowGateway = await startHttpServer(context, (_, response) => void response.write("a"));
  for (const status of [undefined, 502, 503]) {
    const otherGateway = await startHttpServer(context, (request, response) =>
      status ? void response.writeHead(status).end() : void request.socket.destroy(),
    );
    const [timeoutsMs, controller] = [[] as number[], new AbortController()];
    const onAttemptError = ({ message }: Error, gateway: string) =>
      gateway === slowGateway && timeoutsMs.push(Number(/within (\d+)/.exec(message)?.[1]));
    const request = await createClient().prepareUpdate(new TestServiceCalls("dev/slow").append("line"));
    const client = createClient({ gateways: [slowGateway, otherGateway], attemptTimeoutMs: 200, onAttemptError });
    const outcome = client.submit(request, { signal: controller.signal });
    await waitUntil(() => (status === 503 ? timeoutsMs.length >= 3 : timeoutsMs.includes(600)));
    controller.abort();
    await assert.rejects(outcome, ssc.UnknownOutcomeError);
    // On a busy machine, the first response of the other gateway may miss the timeout.
    if (status === 503) assert.ok(timeoutsMs.at(-1)! < 1800, String(timeoutsMs));
  }
});

test("prepareUpdate does not retry a gateway that is down", async (context) => {
  let requestCount = 0;
  const downGateway = await startHttpServer(context, (request) => {
    requestCount += Number(request.url!.startsWith("/v1/requests"));
    request.socket.destroy();
  });
  await createClient({ gateways: [downGateway] }).prepareUpdate(new TestServiceCalls("dev/offline").append("line"));
  assert.equal(requestCount, 1);
});

test("prepareUpdate retries the clock correction if the delegation seems expired", async (context) => {
  const [readTimeMs, device] = [Date.now, await ssc.SigningKey.generateKey()];
  const terms = { device: device.publicKey, scope: "dev", expiryMs: Date.now() + 3_600_000 };
  const delegation = await ssc.signDelegation(clusterKeys, signer, terms);
  let requestCount = 0;
  const proxy = await startProxy(context, gateway, async (relayRequest) =>
    ++requestCount <= 3 ? undefined : new Response(Buffer.from(await relayRequest())),
  );
  const client = createClient({ gateways: [proxy], signer: device, delegation });
  context.mock.method(Date, "now", () => readTimeMs() + 7_200_000);
  const request = await client.prepareUpdate(new TestServiceCalls("dev/clock").append("line"));
  assert.ok(request.expiryMs < terms.expiryMs);
});

test("a hop refreshes the clock correction of its group", async (context) => {
  const [name, readTimeMs, device] = ["dev/hop", Date.now, await ssc.SigningKey.generateKey()];
  const [service, first] = [await deployService(name), await ssc.routeService(clusterKeys, name)];
  const terms = { device: device.publicKey, scope: "dev", expiryMs: Date.now() + 86_400_000 };
  const client = createClient({ signer: device, delegation: await ssc.signDelegation(clusterKeys, signer, terms) });
  const clock = context.mock.method(Date, "now", () => readTimeMs() - 2 * 86_400_000);
  for (const group of [(first + 1) % 3, first]) {
    await cluster.runCommand("service", "move", name, `--group=${group}`);
    await client.query(service.listLines());
  }
  clock.mock.restore();
  await cluster.runCommand("service", "move", name, `--group=${(first + 1) % 3}`);
  await client.update(service.append("line"));
});
