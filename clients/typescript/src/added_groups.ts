/**
 * The keys of the groups that were added after `ssc cluster export`.
 *
 * Each group that sends the client to such a group must certify that group's first key. A group could forge replies for the
 * names that it sends there anyway, and it gains no power over the names of other groups.
 */

import { VerificationError } from "./errors.js";
import type { OperationLimits } from "./gateways.js";
import { InspectionKind, type Inspector } from "./inspection.js";
import type { ClusterKeys } from "./keys.js";

export class AddedGroups {
  private readonly exportedCount: number;
  private readonly entries = new Map<number, { firstKey: string; certifiers: Set<number> }>();

  constructor(
    private readonly keys: ClusterKeys,
    private readonly inspector: Inspector,
  ) {
    this.exportedCount = keys.groups.length;
  }

  /**
   * Adds `group` to the keys, as `certifier` knows it. Returns `false` if `certifier` does not answer.
   *
   * @throws VerificationError if another group has certified another key.
   */
  async learnGroup(group: number, certifier: number, limits: OperationLimits): Promise<boolean> {
    if (!this.isAdded(group) || this.entries.get(group)?.certifiers.has(certifier)) return true;
    const reply = await this.inspector.inspectGroup(certifier, InspectionKind.GetFirstGroupKey, group, limits);
    return this.addGroup(group, certifier, reply?.value);
  }

  /** Returns whether the exported keys lack `group`. */
  isAdded(group: number): boolean {
    return group >= this.exportedCount;
  }

  /** As `learnGroup`, with the first `key` that `certifier` has certified for `group`. */
  addGroup(group: number, certifier: number, key: unknown): boolean {
    if (!this.isAdded(group)) return true;
    if (typeof key !== "string") return false;
    const entry = this.entries.get(group) ?? { firstKey: key, certifiers: new Set() };
    if (entry.firstKey !== key) {
      throw new VerificationError(
        `groups ${[...entry.certifiers, certifier].join(", ")} disagree about the key of group ${group}`,
      );
    }
    entry.certifiers.add(certifier);
    this.entries.set(group, entry);
    this.keys.groups[group] ??= { first_slot: 0, epoch: 0, key };
    return true;
  }

  /**
   * As `learnGroup`, for the group of a request that another client has prepared. The routes of its service lead to `host`.
   * Without a service, any exported group that is not retired may have sent that client there.
   */
  async learnStoredGroup(group: number, host: number | undefined, limits: OperationLimits): Promise<boolean> {
    const exportedGroups = [...Array(this.exportedCount).keys()];
    const certifiers =
      host === undefined ? exportedGroups.filter((id) => this.keys.groups[id]!.successor === undefined) : [host];
    return (await Promise.all(certifiers.map((certifier) => this.learnGroup(group, certifier, limits)))).every(Boolean);
  }
}
