// G26, G29: resuming with the ID of an imported service reports a gap. A service is exported after 2 events, emits 3 more,
// is imported, and emits 4 new ones. The subscriber resumes with its stored service ID and index 5.
// Trigger: the import goes to a new cluster. With --control, it replaces the service in the same cluster.

import fs from "node:fs";
import { Cluster, IS_CONTROL, getModulePath, runCheck } from "./harness.mjs";

await runCheck(async () => {
  let cluster = await Cluster.startCluster(1, 4);
  const emitEvents = (text, eventCount) =>
    cluster.requireCommand("call", "dev/room", "emit_events", JSON.stringify([text, 1, eventCount]));
  await cluster.requireCommand("deploy", "dev/room", getModulePath("test-service"));
  await emitEvents("exported", 2);
  await cluster.requireCommand("service", "export", "dev/room", "room.state");
  await emitEvents("after the export", 3);
  const lines = await cluster.requireCommand("subscribe", "dev/room", "--from", 0, "--count", 5, "--json");
  const { service_id: serviceId, index } = JSON.parse(lines.split("\n").at(-1));

  if (!IS_CONTROL) {
    await cluster.stopCluster();
    fs.rmSync(cluster.directory, { recursive: true });
    cluster = await Cluster.startCluster(1, 4);
  }
  await cluster.requireCommand("service", "import", "dev/room", "room.state", ...(IS_CONTROL ? ["--replace"] : []));
  await emitEvents("after the import", 4);
  const resumption = await cluster.runCommand([
    "subscribe",
    "dev/room",
    "--from",
    index + 1,
    "--service-id",
    serviceId,
    "--count",
    1,
    "--json",
  ]);
  console.log(
    `ssc subscribe --from ${index + 1} --service-id ${serviceId}: exit code ${resumption.exitCode}\n${resumption.stdout}`,
  );
  return resumption.exitCode === 0
    ? ["the subscriber has missed the events 2 to 4 of the imported service without a gap"]
    : [];
});
