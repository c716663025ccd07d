/** The services of a run: two accounts per group, and the controller that creates and upgrades them. */

import { randomBytes } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { Client, type ClusterKeys, SigningKey, decodeHex, routeService } from "ssc-client";

import { AccountCalls } from "./bindings/audit-service.js";
import type { Context } from "./context.js";
import type { Service } from "./record.js";

export const SERVICES_PER_GROUP = 2;
const VERSION_COUNT = 3;
const VERSION_MARKER = "audit-version-=";

export interface Deployment {
  /** The keys at the start of the run, so that the clients must follow every handover. */
  clusterKeys: ClusterKeys;
  /** The options of a command that sends requests with the developer key. */
  requestArguments: string[];
  /** The name of the controller, which is also the prefix of the accounts. */
  controller: string;
  /** The services of group g have the indices 2g and 2g + 1, until a shrink moves those of the last group. */
  services: Service[];
  /** The modules by version. */
  modules: { path: string; digest: Uint8Array }[];
}

export async function deployServices(
  context: Context,
  { clusterPath, keyPath }: { clusterPath: string; keyPath: string },
  gateways: string[],
): Promise<Deployment> {
  const { namespace, modulePath, groupCount, timeoutMs } = context.options;
  const requestArguments = ["--cluster", clusterPath, "--key", keyPath, "--timeout-s", `${timeoutMs / 1000}`];
  const clusterKeys = (await context.runCommand<ClusterKeys>(["cluster", "export", "--cluster", clusterPath])).output;
  if (groupCount > clusterKeys.groups.length) {
    throw new RangeError(`--groups is ${groupCount}, but the cluster has ${clusterKeys.groups.length}`);
  }

  const module = await readFile(modulePath);
  const markerOffset = module.indexOf(VERSION_MARKER);
  if (markerOffset < 0) throw new RangeError(`${modulePath} is not the module of the audit service`);
  const pinModule = async (_: unknown, version: number) => {
    const path = join(context.directory, `version-${version}.wasm`);
    await writeFile(path, Buffer.from(module).fill(version, markerOffset + 15, markerOffset + 16));
    const { output } = await context.runCommand<{ module: string }>([
      "module",
      "pin",
      namespace,
      path,
      ...requestArguments,
    ]);
    return { path, digest: decodeHex(output.module) };
  };
  const modules = await Promise.all(Array.from({ length: VERSION_COUNT }, pinModule));

  // The name is new in each run, so one cluster can be audited repeatedly.
  const controller = `${namespace}/audit-${randomBytes(4).toString("hex")}`;
  await context.runCommand(["deploy", controller, modules[0]!.path, ...requestArguments]);
  const services: Service[] = [];
  for (let index = 0; services.length < groupCount * SERVICES_PER_GROUP; index++) {
    const [name, group] = [`${controller}/${index}`, Math.floor(services.length / SERVICES_PER_GROUP)];
    const initial = { position: { length: 0, digest: 0 }, balance: 0, version: 0 };
    if ((await routeService(clusterKeys, name)) === group)
      services.push({ name, group, initial, log: [], final: initial });
  }
  const client = new Client({ clusterKeys, gateways, timeoutMs, signer: await SigningKey.generateKey() });
  const createAccount = async ({ name }: Service) => {
    const outcome = await client.update(new AccountCalls(controller).createAccount(name, modules[0]!.digest));
    if (outcome !== "Replied") throw new Error(`the creation of ${name} has the outcome ${outcome}`);
  };
  await Promise.all(services.map(createAccount));
  return { clusterKeys, requestArguments, controller, services, modules };
}
