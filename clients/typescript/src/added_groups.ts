/**
 * The keys of the groups that were added after `ssc cluster export`.
 *
 * Each group that sends the client to such a group must certify that group's first key. A group could forge replies for the
 * names that it sends there anyway, and it gains no power over the names of other groups.
 */

import { encodeUint, joinBytes } from "./bytes.js";
import { decodeCbor } from "./cbor.js";
import type { ClientClock } from "./clock.js";
import { VerificationError } from "./errors.js";
import type { Gateways, OperationLimits } from "./gateways.js";
import { type ClusterKeys, SigningKey } from "./keys.js";
import { ActionKind, prepareRequest } from "./request.js";

/** The variant index of `Inspection::GetFirstGroupKey`. */
const GET_FIRST_GROUP_KEY = 7;

export class AddedGroups {
  private readonly exportedCount: number;
  private readonly entries = new Map<number, { firstKey: string; certifiers: Set<number> }>();

  constructor(
    private readonly keys: ClusterKeys,
    private readonly gateways: Gateways,
    private readonly clock: ClientClock,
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
    return this.addGroup(group, certifier, await this.fetchFirstKey(group, certifier, limits).catch(() => undefined));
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

  private async fetchFirstKey(group: number, certifier: number, limits: OperationLimits): Promise<unknown> {
    // Any key may ask, and the client may have none.
    const signer = await SigningKey.generateKey();
    const action = joinBytes([[ActionKind.Inspect, GET_FIRST_GROUP_KEY], encodeUint(group)]);
    const prepareRead = () => {
      const expiryMs = Math.floor(this.clock.readCorrectedTimeMs(certifier) + this.keys.max_request_lifetime_ms / 2);
      return prepareRequest(this.keys, certifier, { signer }, action, expiryMs);
    };
    for (let attemptCount = 0; attemptCount < 2; attemptCount++) {
      const { outcome } = await this.gateways.sendRequest(await prepareRead(), { ...limits, prepareRead });
      if (outcome.kind === "replied") return decodeCbor(outcome.value);
      this.clock.setCorrection(certifier, outcome.timeMs);
    }
    return undefined;
  }
}
