/** A local cluster, created and run with the commands of docs/deployment.md. */

import { existsSync } from "node:fs";
import { copyFile, mkdtemp, writeFile } from "node:fs/promises";
import { join } from "node:path";

import type { Context } from "./context.js";
import { CREDIT_COUNT } from "./plans.js";
import { METRICS_TOKEN, Replica, type ReplicaLocation } from "./server.js";

function formatHost(name: string, replicaCount: number, firstPort: number): string {
  return `[[host]]\nname = "${name}"\naddress = "127.0.0.1"\nmax_replicas = ${replicaCount}\nbase_port = ${firstPort}\n`;
}

export class Cluster {
  /** The members of the original groups that are open. */
  replicas: Replica[] = [];
  /** The members of the group that a shrink has closed and not yet retired. */
  closedMembers: Replica[] = [];
  /** The number of original groups that are open. They have the lowest IDs. */
  openGroupCount: number;
  readonly clusterPath: string;
  readonly keyPath: string;
  private readonly size: number;

  /** It takes four ports per replica from `firstPort` on: two for the member, and two for its replacement. Added replicas follow. */
  constructor(
    private readonly context: Context,
    private readonly firstPort: number,
  ) {
    this.clusterPath = join(context.directory, "cluster/cluster.toml");
    this.keyPath = join(context.directory, "cluster/developer.key");
    this.openGroupCount = context.options.groupCount;
    this.size = context.options.groupCount * context.options.replicaCount;
  }

  async startCluster(): Promise<void> {
    const { directory, options } = this.context;
    const { groupCount, replicaCount, timeoutMs } = options;
    const hosts = Array.from({ length: replicaCount }, (_, index) => ({
      name: `h${index}`,
      firstPort: this.firstPort + index * groupCount,
    }));
    const inventory = [
      `groups = ${groupCount}\nreplicas_per_group = ${replicaCount}\nnamespaces = ["${options.namespace}"]`,
      `[limits]\ncallee_credit_count = ${CREDIT_COUNT * groupCount}`,
      // Checkpoints occur within seconds.
      "flush_bytes = 262144\nflush_log_bytes = 1048576",
      // The state reaches its full size within minutes.
      `outcome_retention_ms = ${timeoutMs}\nidempotency_retention_ms = ${2 * timeoutMs}`,
      ...hosts.map(({ name, firstPort }) => formatHost(name, groupCount, firstPort)),
    ];
    const [inventoryPath, root] = [join(directory, "inventory.toml"), join(directory, "cluster")];
    await writeFile(inventoryPath, inventory.join("\n"));
    await writeFile(join(directory, "metrics.token"), METRICS_TOKEN, { mode: 0o600 });
    await this.context.runCommand(["cluster", "deal", inventoryPath, "--output-dir", root]);
    for (const host of hosts) {
      const clusterPath = join(root, "hosts", host.name, "cluster.toml");
      await this.context.runCommand(["node", "init", "--cluster", clusterPath]);
      for (let group = 0; group < groupCount; group++) {
        const member = hosts.findIndex((_, index) => existsSync(join(clusterPath, `../keys/${group}.${index}.key`)));
        const port = host.firstPort + group;
        this.replicas.push(
          new Replica(this.context, { group, member, clusterPath, port, metricsPort: port + this.size }),
        );
      }
    }
    this.replicas.forEach((replica) => replica.startServer());
  }

  listReplicas(): Replica[] {
    return [...this.replicas, ...this.closedMembers];
  }

  listMembers(group: number): Replica[] {
    return this.listReplicas().filter(({ location }) => location.group === group);
  }

  closeLastGroup(): void {
    this.closedMembers = this.listMembers(--this.openGroupCount);
    this.replicas = this.replicas.filter((replica) => !this.closedMembers.includes(replica));
  }

  /** Adds a group of one replica, and returns when it has its share of the services. */
  async addGroup(): Promise<void> {
    const { context } = this;
    const [group, port] = [context.options.groupCount, this.firstPort + 4 * this.size];
    const [inventoryPath, root] = [join(context.directory, "grown.toml"), join(context.directory, "added")];
    const hosts = formatHost("old", this.replicas.length, this.firstPort) + formatHost("new", 1, port);
    await writeFile(inventoryPath, `groups = ${group + 1}\nreplicas_per_group = 1\n${hosts}`);
    const command = ["cluster", "grow", inventoryPath, "--cluster", this.clusterPath];
    await context.runCommand([...command, "--deal", root]);
    const clusterPath = join(root, "hosts/new/cluster.toml");
    const startReplica = async () => {
      await context.runCommand(["node", "grow", "--cluster", clusterPath, "--data-dir", join(root, "hosts/new/data")]);
      new Replica(context, { group, member: 0, clusterPath, port, metricsPort: port + 1 }).startServer();
    };
    // An outage may fail the command, which is then repeated.
    const growCluster = async () => (await context.runCommand([...command, "--dealt", root], [0, 1])).code === 0;
    await Promise.all([context.waitUntil("the cluster has grown", growCluster), startReplica()]);
  }

  /** Starts a new machine in the position of `oldMember`. */
  async startNewMember(oldMember: Replica): Promise<Replica> {
    const port = this.firstPort + ((oldMember.location.port - this.firstPort + 2 * this.size) % (4 * this.size));
    const replica = await this.startMachine({ ...oldMember.location, port, metricsPort: port + this.size });
    return (this.replicas[this.replicas.indexOf(oldMember)] = replica);
  }

  /** Starts a new machine for one of the three indices that a resize adds to `group`. */
  startAddedMember(group: number, member: number): Promise<Replica> {
    const port = this.firstPort + 4 * this.size + 2 * (1 + member - this.context.options.replicaCount);
    return this.startMachine({ group, member, port, metricsPort: port + 1 });
  }

  /** Runs `ssc node join` in a directory that has only the public files. */
  private async startMachine(location: Omit<ReplicaLocation, "clusterPath">): Promise<Replica> {
    const clusterPath = join(await mkdtemp(join(this.context.directory, "cluster/hosts/new-")), "cluster.toml");
    for (const suffix of ["", ".history"].filter((suffix) => existsSync(this.clusterPath + suffix))) {
      await copyFile(this.clusterPath + suffix, clusterPath + suffix);
    }
    const replica = new Replica(this.context, { ...location, clusterPath });
    replica.isJoining = true;
    replica.startServer();
    return replica;
  }
}
