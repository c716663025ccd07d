// G9: reads always recover from a wrong clock. Trigger: the clock of a gateway is 60 s behind, or 10 minutes ahead.
// With --control, the gateways have the right time.

import { Cluster, IS_CONTROL, buildClockEnvironment, getModulePath, runCheck, sleepMs } from "./harness.mjs";

const QUERY_COUNT = 20;

await runCheck(async () => {
  const cluster = await Cluster.startCluster(1, 4);
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"), "[7]");
  const violations = [];
  for (const offsetS of IS_CONTROL ? [0] : [-60, 600]) {
    const gateway = await cluster.startGateway({ environment: buildClockEnvironment(offsetS) });
    const responses = [];
    for (let index = 0; index < QUERY_COUNT; index++, await sleepMs(100)) {
      responses.push(await (await fetch(`${gateway.url}/v1/query/dev/counter/get_count`)).json());
    }
    const replyCount = responses.filter(({ reply }) => reply === 7).length;
    const { outcome, message = "" } = responses.at(-1);
    console.log(
      `offset ${offsetS} s: ${replyCount} of ${QUERY_COUNT} queries have a reply; last outcome: ${outcome} ${message}`,
    );
    if (outcome !== "replied") violations.push(`JSON queries do not recover from a clock offset of ${offsetS} s`);
  }
  return violations;
});
