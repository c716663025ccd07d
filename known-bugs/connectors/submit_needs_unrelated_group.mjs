// G8, P5: a restarted TypeScript client submits its stored request to a healthy added group. The original group of the service is
// healthy too. Trigger: a third group is down. With --control, it runs.

import { Cluster, IS_CONTROL, getModulePath, importTypeScriptClient, runCheck } from "./harness.mjs";

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(2, 1);
  const options = {
    clusterKeys: await cluster.exportKeys(),
    gateways: [cluster.gatewayUrl],
    signer: await ssc.SigningKey.generateKey(),
    timeoutMs: 8000,
  };
  await cluster.requireCommand("deploy", "dev/counter", getModulePath("counter"));
  await cluster.addGroup();
  await cluster.requireCommand("service", "move", "dev/counter", "--group", 2);
  let storedRequest;
  const onPrepared = (request) => void (storedRequest = structuredClone(request));
  await new ssc.Client(options).update(ssc.buildCall("update", "dev/counter", "add", [1]), { onPrepared });
  if (!IS_CONTROL) cluster.signalGroup(1 - (await ssc.routeService(options.clusterKeys, "dev/counter")), "SIGKILL");
  const [client, violations] = [new ssc.Client(options), []];
  console.log(
    `a query of the restarted client returns ${await client.query(ssc.buildCall("query", "dev/counter", "get_count"))}`,
  );
  for (const operation of ["submit", "lookup"])
    await client[operation](storedRequest).catch((error) => violations.push(`${operation}: ${error}`));
  return violations;
});
