// G9: with any error of the clock, reads recover, and so do keyed updates unless the clock is more than 24 hours ahead.
// Trigger: a device key with a valid delegation and a wrong clock. With --control, the account key has the same clocks.

import {
  Cluster,
  IS_CONTROL,
  buildClockEnvironment,
  getModulePath,
  getTemporaryPath,
  importTypeScriptClient,
  loadSigningKey,
  runCheck,
} from "./harness.mjs";
import fs from "node:fs";

const CASES = [
  { lifetimeH: 1, offsetS: 2 * 3600 },
  { lifetimeH: 90 * 24, offsetS: -120 },
  { lifetimeH: 7 * 24, offsetS: -365 * 86_400 },
];

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 4);
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"));
  const [deviceKeyFile, clusterKeys] = [getTemporaryPath("phone.key"), await cluster.exportKeys()];
  const device = await cluster.requireCommand("key", "generate", deviceKeyFile);
  const signer = await loadSigningKey(ssc, IS_CONTROL ? cluster.keyFile : deviceKeyFile);
  const readRealTimeMs = Date.now;
  let failureCount = 0;
  for (const { lifetimeH, offsetS } of CASES) {
    console.log(`a new delegation of ${lifetimeH} h, and a clock offset of ${offsetS} s:`);
    const file = getTemporaryPath(`delegation-${lifetimeH}.json`);
    await cluster.requireCommand(
      "key",
      "delegate",
      cluster.keyFile,
      device,
      "--scope",
      "dev",
      "--lifetime-h",
      lifetimeH,
      "--output",
      file,
    );
    const keyOptions = IS_CONTROL ? [] : ["--key", deviceKeyFile, "--delegation", file];
    for (const command of [
      ["query", "dev/counter", "get_count"],
      ["call", "dev/counter", "add", "[1]", "--idempotency-key", lifetimeH],
    ]) {
      const { exitCode, stdout, stderr } = await cluster.runCommand(
        [...command, ...keyOptions],
        buildClockEnvironment(offsetS),
      );
      console.log(`  ssc ${command[0]}: exit code ${exitCode}: ${stdout}${stderr}`);
      failureCount += Number(exitCode !== 0);
    }
    const delegation = IS_CONTROL ? undefined : JSON.parse(fs.readFileSync(file, "utf8"));
    const client = new ssc.Client({ clusterKeys, gateways: [cluster.gatewayUrl], signer, delegation });
    const runQuery = () => client.query(ssc.buildCall("query", "dev/counter", "get_count")).catch((error) => error);
    Date.now = () => readRealTimeMs() + 1000 * offsetS;
    const result = await runQuery().then(runQuery);
    Date.now = readRealTimeMs;
    console.log(`  second TypeScript query: ${String(result).trim()}`);
    failureCount += Number(result instanceof Error);
  }
  return failureCount > 0
    ? [`${failureCount} of ${3 * CASES.length} operations did not recover from the wrong clock`]
    : [];
});
