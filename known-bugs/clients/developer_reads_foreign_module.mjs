// I12: only the owners and controllers of a service inspect or export it, and a developer key cannot touch other namespaces.
// The owner of the namespace `shop` takes the digest of the module of `dev/private` from `ssc module list`, creates a service
// from that digest, and exports it. With --control, it only tries to export `dev/private`.

import fs from "node:fs";
import {
  Cluster,
  IS_CONTROL,
  buildRustClient,
  getModulePath,
  getTemporaryPath,
  runCheck,
  startProcess,
} from "./harness.mjs";

await runCheck(async () => {
  const program = buildRustClient();
  const cluster = await Cluster.startCluster(1, 4);
  await cluster.requireCommand("deploy", "dev/private", getModulePath("counter"));
  await cluster.requireCommand(
    "registry",
    "set-namespace",
    "shop",
    await cluster.requireCommand("key", "generate", "shop.key"),
  );
  const runAsShop = (...command) => cluster.runCommand([...command, "--key", "shop.key"]);

  const digest = /\b[0-9a-f]{64}\b/.exec((await runAsShop("module", "list", "--json")).stdout)?.[0];
  if (digest && !IS_CONTROL) {
    console.log(
      (await startProcess(program, [cluster.clusterFile, "shop.key", "deploy-digest", "shop/copy", digest]).result)
        .stdout,
    );
  }
  const { exitCode, stdout, stderr } = await runAsShop(
    "service",
    "export",
    IS_CONTROL ? "dev/private" : "shop/copy",
    "copy.state",
  );
  console.log(`ssc service export: exit code ${exitCode}: ${stdout}${stderr}`);
  const hasModule =
    exitCode === 0 &&
    fs.readFileSync(getTemporaryPath("copy.state")).includes(fs.readFileSync(getModulePath("counter")));
  return hasModule ? ["the owner of shop has obtained the complete module of dev/private"] : [];
});
