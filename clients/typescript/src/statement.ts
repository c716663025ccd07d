/** Names, hashes and signed statements (docs/protocol.md). */

import { decodeHex, encodeText, joinBytes } from "./bytes.js";
import type { ClusterKeys } from "./keys.js";
import { computeSha256 } from "./sha256.js";

/** The first byte of each kind of hash input. */
export const Domain = {
  MerkleNode: 1,
  Name: 2,
  Action: 3,
  Request: 4,
  Reply: 5,
  Details: 6,
  Body: 7,
  Header: 8,
  StreamMessage: 10,
  StreamHead: 11,
  Outcome: 14,
  StreamAccumulator: 16,
  Delegation: 40,
  Events: 43,
};
export const Purpose = { Request: 1, Header: 2, Delegation: 3 };

const MAX_SERVICE_NAME_BYTES = 128;

/** Returns whether `text` is a service name or its leading segments. */
export function isServicePrefix(text: string): boolean {
  const isSegment = (segment: string) => /^[a-z0-9_.-]+$/.test(segment) && segment !== "." && segment !== "..";
  return text.length <= MAX_SERVICE_NAME_BYTES && text.split("/").every(isSegment);
}

export function computeHash(domain: number, ...parts: ArrayLike<number>[]): Promise<Uint8Array> {
  return computeSha256(joinBytes([[domain], ...parts]));
}

/** Returns the 60 bytes that a signature covers. */
export function buildStatement(keys: ClusterKeys, purpose: number, group: number, epoch: number, digest: Uint8Array) {
  const scope = new DataView(new ArrayBuffer(6));
  scope.setUint16(0, group, true);
  scope.setUint32(2, epoch, true);
  return joinBytes([[4], encodeText("ssc1"), [purpose], decodeHex(keys.cluster), new Uint8Array(scope.buffer), digest]);
}
