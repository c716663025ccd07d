// G6: "A Rust operation ends as `Unknown` at `timeout`". The application runs the `RequestQueue` loop of docs/client.md with
// 300 updates of 1 MB, and sends one query on the same client after each completion. Only `timeout` (20 s) is no default.
// Trigger: the pushed requests exceed `max_pending_bytes` (256 MiB). With --control, there are 200 of them.

import {
  Cluster,
  IS_CONTROL,
  buildRustClient,
  getModulePath,
  requireCondition,
  runCheck,
  startProcess,
  waitUntil,
} from "./harness.mjs";

const [TIMEOUT_S, MAX_SILENCE_MS] = [20, 60_000];

await runCheck(async () => {
  const program = buildRustClient();
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("deploy", "dev/store", getModulePath("test-service"));
  const command = ["queue-with-queries", "dev/store", IS_CONTROL ? 200 : 300, 1_000_000];
  const application = startProcess(program, [cluster.clusterFile, cluster.keyFile, ...command], {
    CLIENT_TIMEOUT_S: TIMEOUT_S,
  });
  let [lineCount, progressTimeMs] = [0, performance.now()];
  const hasEndedOrStalled = () => {
    if (application.outputLines.length > lineCount)
      [lineCount, progressTimeMs] = [application.outputLines.length, performance.now()];
    return application.exitCode !== null || performance.now() - progressTimeMs > MAX_SILENCE_MS;
  };
  await waitUntil("the application has ended or stalled", hasEndedOrStalled, 240_000);
  console.log(`${lineCount} results; the last: ${application.outputLines.at(-1)}`);
  console.log(
    `a query of another client returns ${await cluster.requireCommand("query", "dev/store", "get_line_count")}`,
  );
  if (application.exitCode === null)
    return [`an operation has no result after ${MAX_SILENCE_MS} ms; timeout is ${TIMEOUT_S} s`];
  requireCondition(application.exitCode === 0, `the application failed: ${application.errorText}`);
  return [];
});
