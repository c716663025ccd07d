// Times an update, a query and a subscription with the TypeScript client, and prints their milliseconds.
//
// usage: node time_requests.mjs CLUSTER_DIRECTORY BLOB_BYTES ROW_COUNT EVENT_COUNT

import assert from "node:assert";
import { readFileSync } from "node:fs";

import { buildCall, Client, codec, SigningKey } from "../../clients/typescript/dist/src/index.js";

const directory = process.argv[2];
const [blobBytes, rowCount, eventCount] = process.argv.slice(3).map(Number);
const client = new Client({
  clusterKeys: JSON.parse(readFileSync(`${directory}/cluster.json`, "utf8")),
  gateways: [readFileSync(`${directory}/gateway.url`, "utf8").trim()],
  signer: await SigningKey.generateKey(),
});

async function printDuration(runOperation) {
  const startMs = performance.now();
  await runOperation();
  console.log(performance.now() - startMs);
}

// These open the connection and import the keys.
await client.query(buildCall("query", "dev/test", "get_count"));
await client.query(buildCall("query", "dev/rows", "list_runs"));

await printDuration(() => client.update(buildCall("update", "dev/test", "replace_blob", [new Uint8Array(blobBytes)])));
await printDuration(async () => {
  const rows = await client.query(buildCall("query", "dev/rows", "scan_rows", [0, 2 ** 31, rowCount, false]));
  assert.equal(rows.length, rowCount);
});
await printDuration(async () => {
  for await (const { index } of await client.subscribe("dev/rows", codec.any, { startIndex: 0 })) {
    if (Number(index) === eventCount - 1) break;
  }
});
