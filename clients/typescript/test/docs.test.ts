/**
 * Follows `docs/typescript.md` in an empty directory. A code block whose first line is a comment with a path becomes
 * that file. A `console` block runs, and its output must match, with `...` standing for any text.
 */

import assert from "node:assert/strict";
import { mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { ENVIRONMENT, ROOT, runProgram, startServer } from "./harness.js";

test("the page works as written", async (context) => {
  const parentDirectory = await mkdtemp(join(tmpdir(), "ssc-typescript-"));
  const directory = join(parentDirectory, "app");
  let server: Awaited<ReturnType<typeof startServer>> | undefined;
  context.after(async () => {
    await server?.stopServer();
    await rm(parentDirectory, { recursive: true });
  });
  await mkdir(directory);
  await symlink(ROOT, join(parentDirectory, "subnet-service-computer"));

  const runCommand = async (command: string) => {
    if (command === "ssc dev") return (server = await startServer(directory, ["dev"])).line;
    // `npm test` passes its own prefix to its children.
    const env = { ...ENVIRONMENT, npm_config_local_prefix: undefined, npm_config_prefer_offline: "true" };
    return (await runProgram("bash", ["-c", `ssc() { "$SSC" "$@"; }; ${command}`], { cwd: directory, env })).stdout;
  };
  let commandCount = 0;
  const page = await readFile(join(ROOT, "docs/typescript.md"), "utf8");
  for (const [, language, block = ""] of page.matchAll(/^```(\w+)\n(.*?)^```/gms)) {
    const path = /^\/\/ (\S+)\n/.exec(block)?.[1];
    if (path) await writeFile(join(directory, path), block);
    for (const step of language === "console" ? block.split(/^\$ /m).slice(1) : []) {
      const [command = "", ...expectedLines] = step.trimEnd().split("\n");
      const pattern = expectedLines
        .join("\n")
        .split("...")
        .map((text) => text.replace(/\W/g, "\\$&"));
      assert.match((await runCommand(command)).trim(), new RegExp(`^${pattern.join(".*")}$`, "s"));
      commandCount++;
    }
  }
  assert.ok(commandCount >= 7, `only ${commandCount} commands were found`);
});
