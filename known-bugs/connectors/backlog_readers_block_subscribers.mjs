// G31, C31: subscribers get 503 only beyond 12,288, and one service does not displace the others. 1,000 anonymous subscribers from
// four addresses follow one service, within all limits. Another address subscribes to a quiet service of the same group.
// Trigger: the 1,000 start at index 0 of 96 MB of retained events. With --control, they start at the next event.

import net from "node:net";
import { Cluster, IS_CONTROL, getModulePath, importTypeScriptClient, runCheck, sleepMs } from "./harness.mjs";

const [SUBSCRIBER_COUNT, PROBE_COUNT] = [1000, 20];

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 4);
  for (const service of ["dev/viral", "dev/quiet"])
    await cluster.requireCommand("deploy", service, getModulePath("test-service"));
  const gateway = await cluster.startGateway();
  const client = new ssc.Client({
    clusterKeys: await cluster.exportKeys(),
    gateways: [gateway.url],
    signer: await ssc.SigningKey.generateKey(),
    timeoutMs: 10_000,
  });
  for (let index = 0; index < 100; index++)
    await client.update(ssc.buildCall("update", "dev/viral", "emit_events", ["e", 16_000, 60]));
  let openCount = 0;
  const openSubscriber = (index) => {
    const socket = net
      .connect({ port: gateway.port, host: "127.0.0.1", localAddress: `127.0.0.${2 + (index % 4)}` })
      .on("error", () => undefined);
    socket.write(`GET /v1/events/dev/viral${IS_CONTROL ? "" : "?from=0"} HTTP/1.1\r\nHost: gateway\r\n\r\n`);
    socket.once("data", (chunk) => {
      if (chunk.includes("HTTP/1.1 200")) return openCount++;
      socket.destroy();
      setTimeout(openSubscriber, 1000, index);
    });
  };
  for (let index = 0; index < SUBSCRIBER_COUNT; index++) {
    openSubscriber(index);
    await sleepMs(2);
  }
  await sleepMs(10_000);
  let [refusedCount, maxDurationMs, failureCount] = [0, 0, 0];
  await Promise.all(
    Array.from({ length: PROBE_COUNT }, async (_, index) => {
      await sleepMs(250 * index);
      const response = await fetch(`${gateway.url}/v1/events/dev/quiet`);
      await response.body.cancel();
      refusedCount += Number(response.status !== 200);
      const startMs = performance.now();
      await client.subscribe("dev/quiet", ssc.codec.any).then(
        (subscription) => subscription.close(),
        () => failureCount++,
      );
      maxDurationMs = Math.max(maxDurationMs, Math.round(performance.now() - startMs));
    }),
  );
  const summary =
    `with ${openCount} subscribers of another service, ${refusedCount} of ${PROBE_COUNT} server-sent event requests got 503, ` +
    `and ${failureCount} TypeScript subscriptions failed (the slowest took ${maxDurationMs} ms)`;
  console.log(summary);
  return refusedCount + failureCount > 0 ? [summary] : [];
});
