/** The verification of a gateway's response (docs/protocol.md, "Verifying replies"). */

import { DecodeError, Reader, encodeUint } from "./bytes.js";
import { EpochError, VerificationError } from "./errors.js";
import type { ClusterKeys } from "./keys.js";
import { type CertifiedOutcome, readOutcome } from "./outcome.js";
import type { PreparedRequest } from "./request.js";
import { verifySignature } from "./signature.js";
import { Domain, Purpose, buildStatement, computeHash } from "./statement.js";

/** The fields with which a `Replies` and an `Events` message start. */
interface Header {
  epoch: number;
  height: number;
  timeMs: number;
  details: Uint8Array;
  streamRoot: Uint8Array;
  signature: Uint8Array;
  leafCount: number;
}

export function readHeader(reader: Reader): Header {
  const [epoch, height, timeMs] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const [details, streamRoot, signature] = [reader.readFixed(32), reader.readFixed(32), reader.readFixed(64)];
  return { epoch, height, timeMs, details, streamRoot, signature, leafCount: reader.readUint() };
}

/** Turns a `DecodeError` of `verify` into a `VerificationError`. */
export async function refuseMalformed<T>(verify: () => Promise<T>): Promise<T> {
  try {
    return await verify();
  } catch (error) {
    throw error instanceof DecodeError ? new VerificationError(`malformed response: ${error.message}`) : error;
  }
}

/**
 * Returns the outcome in `response` if the group of `request` certified it for that request.
 *
 * @param response The fields of a `Replies` message with one reply.
 * @throws VerificationError
 */
export function verifyResponse(
  keys: ClusterKeys,
  request: Pick<PreparedRequest, "group" | "id" | "nonce">,
  response: Uint8Array,
): Promise<CertifiedOutcome> {
  return refuseMalformed(async () => {
    const reader = new Reader(response);
    const [header, replyCount, tag] = [readHeader(reader), reader.readUint(), reader.readUint()];
    if (replyCount !== 1) throw new VerificationError(`${replyCount} replies from tag ${tag} on; expected 1`);
    const [leafIndex, outcomeOffset, outcome] = [reader.readUint(), reader.offset, readOutcome(reader)];
    const outcomeDigest = await computeHash(Domain.Outcome, response.subarray(outcomeOffset, reader.offset));
    const leaf = await computeHash(Domain.Reply, request.id, request.nonce, outcomeDigest);
    await verifyCertificate(keys, request.group, header, leaf, leafIndex, reader);
    return { ...outcome, group: request.group, height: header.height, timeMs: header.timeMs };
  });
}

/** Checks that `group` has signed `header` over `leaf`, whose Merkle proof is the remainder of `reader`. */
export async function verifyCertificate(
  keys: ClusterKeys,
  group: number,
  header: Header,
  leaf: Uint8Array,
  leafIndex: number,
  reader: Reader,
): Promise<void> {
  const replyRoot = await computeRoot(leaf, leafIndex, header.leafCount, reader);
  reader.expectEnd();
  await verifyHeader(keys, group, header, replyRoot);
}

/** Checks that the key of `group` in `keys` has signed the header that has `replyRoot`. */
export async function verifyHeader(
  keys: ClusterKeys,
  group: number,
  { epoch, height, timeMs, details, streamRoot, signature }: Omit<Header, "leafCount">,
  replyRoot: Uint8Array,
): Promise<void> {
  const body = computeHash(Domain.Body, encodeUint(height), encodeUint(timeMs), replyRoot, details);
  await verifyHeaderParts(keys, group, { epoch, streamRoot, signature }, body);
}

/** As `verifyHeader`. It takes the key before it awaits `bodyDigest`, because a concurrent handover may replace that key. */
export async function verifyHeaderParts(
  keys: ClusterKeys,
  group: number,
  { epoch, streamRoot, signature }: Pick<Header, "epoch" | "streamRoot" | "signature">,
  bodyDigest: Uint8Array | Promise<Uint8Array>,
): Promise<void> {
  const trusted = keys.groups[group];
  if (!trusted) throw new RangeError(`group ${group} is not in the cluster keys`);
  if (epoch !== trusted.epoch) throw new EpochError(epoch, trusted.epoch);
  const header = await computeHash(Domain.Header, await bodyDigest, streamRoot);
  const statement = buildStatement(keys, Purpose.Header, group, epoch, header);
  if (!(await verifySignature(trusted.key, signature, statement))) {
    throw new VerificationError(`the signature of group ${group} does not cover the response`);
  }
}

/** Reads the Merkle proof of the leaf `node` at `index` of `size` leaves. */
export async function computeRoot(node: Uint8Array, index: number, size: number, reader: Reader): Promise<Uint8Array> {
  if (index >= size) throw new VerificationError(`leaf index ${index} is not below the leaf count ${size}`);
  const proofLength = reader.readUint();
  let siblingCount = 0;
  for (; size > 1; index = Math.floor(index / 2), size = Math.ceil(size / 2)) {
    const isRightChild = index % 2 === 1;
    if (!isRightChild && index + 1 === size) continue;
    const sibling = reader.readFixed(32);
    node = await computeHash(Domain.MerkleNode, ...(isRightChild ? [sibling, node] : [node, sibling]));
    siblingCount++;
  }
  if (siblingCount !== proofLength) {
    throw new VerificationError(`the proof has ${proofLength} nodes; expected ${siblingCount}`);
  }
  return node;
}
