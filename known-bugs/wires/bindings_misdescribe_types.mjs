// G14: bindings map a described type, or warn. Trigger: `#[describe]` follows the derive of serde_tuple, an enum derives
// serde_repr, and a fixed array gets a third element. With --control, it precedes the derive, and the other two are ordinary.

import fs from "node:fs";
import path from "node:path";
import { pathToFileURL } from "node:url";
import {
  CACHE_DIRECTORY,
  Cluster,
  IS_CONTROL,
  compileTypeScript,
  getTemporaryPath,
  importTypeScriptClient,
  requireCondition,
  runCheck,
} from "./harness.mjs";

const TUPLE_ATTRIBUTES = [
  "#[ssc_sdk::describe]",
  "#[derive(serde_tuple::Serialize_tuple, serde_tuple::Deserialize_tuple)]",
];
const SOURCE = `
${(IS_CONTROL ? TUPLE_ATTRIBUTES : TUPLE_ATTRIBUTES.toReversed()).join("\n")}
pub struct Point { x: u32, y: u32 }

#[ssc_sdk::describe]
#[derive(${IS_CONTROL ? "serde::Serialize, serde::Deserialize" : "serde_repr::Serialize_repr, serde_repr::Deserialize_repr"})]
#[repr(u8)]
pub enum Level { Low = 1, High = 2 }

#[ssc_sdk::service]
pub struct Shapes {}

#[ssc_sdk::service]
impl Shapes {
    #[query]
    fn get_point(&self) -> Point { Point { x: 1, y: 2 } }
    #[query]
    fn get_level(&self) -> Level { Level::High }
    #[query]
    fn sum_pair(&self, pair: [u32; 2]) -> u32 { pair[0] + pair[1] }
}`;

await runCheck(async () => {
  const ssc = await importTypeScriptClient();
  const cluster = await Cluster.startCluster(1, 1);
  await cluster.requireCommand("new", "shapes");
  fs.writeFileSync(getTemporaryPath("shapes/src/lib.rs"), SOURCE);
  const manifestPath = getTemporaryPath("shapes/Cargo.toml");
  fs.writeFileSync(
    manifestPath,
    fs
      .readFileSync(manifestPath, "utf8")
      .replace("[dependencies]", '[dependencies]\nserde_tuple = "1"\nserde_repr = "0.1"'),
  );
  process.env.CARGO_TARGET_DIR = path.join(CACHE_DIRECTORY, "bindings-target");
  await cluster.requireCommand("deploy", "dev/shapes", "shapes");
  const report = JSON.parse(
    await cluster.requireCommand("generate", "typescript", "shapes", "--output", "shapes.ts", "--json"),
  );
  if (report.unknown_types.length > 0) return [];
  compileTypeScript([getTemporaryPath("shapes.ts")], getTemporaryPath("output"));
  const calls = new (await import(pathToFileURL(getTemporaryPath("output/shapes.js")))).ShapesCalls("dev/shapes");
  const client = new ssc.Client({ clusterKeys: await cluster.exportKeys(), gateways: [cluster.gatewayUrl] });
  requireCondition((await client.query(calls.sumPair([1, 2]))) === 3, "sum_pair(1, 2) did not return 3");
  const violations = [];
  for (const method of ["getPoint", "getLevel"])
    await client.query(calls[method]()).catch((error) => violations.push(`${method}: ${error}`));
  const sendArray = async () => client.query(calls.sumPair(IS_CONTROL ? [1, 2] : [1, 2, 3]));
  await sendArray().catch((error) => error instanceof TypeError || violations.push(`sumPair was sent: ${error}`));
  return violations;
});
