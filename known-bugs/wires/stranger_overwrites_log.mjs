// J29, S40: the log records who aborted an invocation. Trigger: a read-only device of a key without any role sends 512 signed
// queries with a wrong argument. With --control, the same queries are anonymous.

import { Cluster, IS_CONTROL, getModulePath, importTypeScriptClient, requireCondition, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("deploy", "dev/service", getModulePath("test-service"));
  await cluster.runCommand(["call", "dev/service", "append_after_sleep", '["text", 600000]', "--timeout-s", 2]);
  const invocations = await cluster.requireCommand("invocation", "list", "dev/service", "--json");
  await cluster.requireCommand("invocation", "abort", "dev/service", /"id":(\d+)/.exec(invocations)[1]);
  const oldLog = await cluster.requireCommand("logs", "dev/service");
  requireCondition(/abort/.test(oldLog), `the log has no line about the abort: ${oldLog}`);
  const clusterKeys = await cluster.exportKeys();
  const [account, signer] = await Promise.all([0, 1].map(() => ssc.SigningKey.generateKey()));
  const terms = { device: signer.publicKey, scope: "dev", isReadOnly: true, expiryMs: Date.now() + 3_600_000 };
  const delegation = await ssc.signDelegation(clusterKeys, account, terms);
  const client = new ssc.Client({ clusterKeys, gateways: [cluster.gatewayUrl], signer, delegation });
  const call = ssc.buildCall("query", "dev/service", "get_count", { "text that the sender chose": 1 });
  const sendQuery = () => client.query(call, { isAnonymous: IS_CONTROL }).catch(() => undefined);
  for (let index = 0; index < 16; index++) await Promise.all(Array.from({ length: 32 }, sendQuery));
  const newLog = await cluster.requireCommand("logs", "dev/service");
  console.log(`before: ${oldLog}\nafter: ${newLog.split("\n")[0]}`);
  return /abort/.test(newLog)
    ? []
    : ["512 queries of a read-only device without any role erased the record of the abort"];
});
