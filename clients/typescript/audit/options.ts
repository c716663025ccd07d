/** The command line. */

import { dirname, join, resolve } from "node:path";
import { parseArgs } from "node:util";

const USAGE = `usage: node audit.mjs --ssc FILE --module FILE [OPTION...]
Checks the promises of ssc under load and faults, and exits with 1 after a violation.
See clients/typescript/audit/README.md.

  --ssc FILE          The ssc binary
  --module FILE       examples/modules/audit-service.wasm
  --seed N            Determines the faults and the requests, but not their timing [default: 1]
  --duration-s N      The least duration of the load [default: 120]
  --groups N          The groups that get two services each [default: 3]
  --concurrency N     The concurrent updates per service [default: 8]
  --timeout-s N       How long any progress that a promise requires may take [default: 120]
  --first-port N      The first of 500 loopback ports, of which it takes a free block [default: 28000]
On its own cluster, where each kind of fault occurs once per round:
  --replicas N        The replicas per group, 4 or 7 [default: 4]
  --max-hold-ms N     The longest time for which a fault is held beyond its probes [default: 5000]
  --soak              Also checks that memory, disk use, file descriptors and p99 stay flat
  --cluster-operations  Also runs the balancer, a shrink and an upgrade, in at least three rounds
  --next-ssc FILE     The binary of that upgrade, with the feature ssc-execution/test-release [default: --ssc]
On an existing cluster, where it injects no fault:
  --cluster FILE      The cluster file
  --key FILE          A key that owns the namespace [default: developer.key beside the cluster file]
  --namespace NAME    [default: dev]
  --round-s N         The longest load between two checks [default: 300]
  --min-stall-ms N    Fails unless some group answered nothing for this long, which shows a fault [default: 0]`;

export type Options = ReturnType<typeof parseOptions>;

export function parseOptions() {
  const defineOption = (value: string | number) => ({ type: "string", default: String(value) }) as const;
  const { values } = parseArgs({
    options: {
      help: { type: "boolean" },
      ssc: { type: "string" },
      "next-ssc": { type: "string" },
      module: { type: "string" },
      seed: defineOption(1),
      "duration-s": defineOption(120),
      groups: defineOption(3),
      concurrency: defineOption(8),
      "timeout-s": defineOption(120),
      "first-port": defineOption(28_000),
      replicas: defineOption(4),
      "max-hold-ms": defineOption(5000),
      soak: { type: "boolean", default: false },
      "cluster-operations": { type: "boolean", default: false },
      cluster: { type: "string" },
      key: { type: "string" },
      namespace: defineOption("dev"),
      "round-s": defineOption(300),
      "min-stall-ms": defineOption(0),
    },
  });
  if (values.help) {
    console.log(USAGE);
    process.exit(0);
  }
  const getInteger = (name: keyof typeof values, min: number, max = Number.MAX_SAFE_INTEGER) => {
    const text = String(values[name]);
    if (/^\d+$/.test(text) && Number(text) >= min && Number(text) <= max) return Number(text);
    throw new RangeError(`--${name} is ${JSON.stringify(text)}; expected an integer from ${min} to ${max}`);
  };
  const { ssc, module, cluster, key, soak, namespace, replicas } = values;
  if (!ssc || !module) throw new RangeError("--ssc and --module are required; see --help");
  if (!["4", "7"].includes(replicas)) throw new RangeError(`--replicas is ${replicas}; expected 4 or 7`);
  if (cluster && soak) throw new RangeError("--soak samples local processes, so it excludes --cluster");
  const hasClusterOperations = values["cluster-operations"];
  if (hasClusterOperations && (cluster || soak))
    throw new RangeError("--cluster-operations excludes --cluster and --soak");
  return {
    ssc: resolve(ssc),
    nextSsc: resolve(values["next-ssc"] ?? ssc),
    modulePath: module,
    seed: getInteger("seed", 0),
    // The trend of a soak needs several rounds in each third of the run.
    durationMs: 1000 * getInteger("duration-s", soak ? 300 : 0),
    groupCount: cluster
      ? getInteger("groups", 1)
      : getInteger("groups", hasClusterOperations ? 3 : 2, 28 / Number(replicas)),
    concurrency: getInteger("concurrency", 1),
    timeoutMs: 1000 * getInteger("timeout-s", 2),
    firstPort: getInteger("first-port", 1024, 65_000),
    replicaCount: Number(replicas),
    maxHoldMs: getInteger("max-hold-ms", 0),
    isSoak: soak,
    hasClusterOperations,
    existingCluster: cluster ? { clusterPath: cluster, keyPath: key ?? join(dirname(cluster), "developer.key") } : null,
    namespace,
    roundMs: 1000 * getInteger("round-s", 1),
    minStallMs: getInteger("min-stall-ms", 0),
  };
}
