/** The verification of the routes that a group has sent to another one (docs/protocol.md, "Route certificates"). */

import { Reader, encodeHex, encodeUint } from "./bytes.js";
import { EpochError, VerificationError } from "./errors.js";
import type { ClusterKeys } from "./keys.js";
import type { Route } from "./outcome.js";
import { Domain, computeHash } from "./statement.js";
import { computeRoot, refuseMalformed, verifyHeaderParts } from "./verification.js";

const ROUTE_PAGE_TAG = 0x7d;
/** The encoding of a stream head without rollback fields ends with this many zero bytes, which its leaf omits. */
const DEFAULT_CONTINUITY_BYTES = 4;

/** A route of a group, with the first key of the group to which it leads. */
export interface CertifiedRoute {
  route: Route;
  firstKey: string | undefined;
}

/** Returns the bytes of `certificate` from its epoch on. */
export function skipSourceGroup(certificate: Uint8Array): Promise<Uint8Array> {
  return refuseMalformed(() => {
    const reader = new Reader(certificate);
    reader.readUint();
    return Promise.resolve(certificate.subarray(reader.offset));
  });
}

/**
 * Returns the route for `hash` in `certificate`, if `group` has certified it with its key and epoch in `keys`.
 *
 * @throws VerificationError
 */
export function verifyRouteCertificate(
  keys: ClusterKeys,
  group: number,
  hash: bigint,
  certificate: Uint8Array,
): Promise<CertifiedRoute> {
  return refuseMalformed(async () => {
    const reader = new Reader(certificate);
    // The statement has the group, and the key is the trusted one.
    const [, epoch] = [reader.readUint(), reader.readUint(), reader.readFixed(32)];
    const [signature, bodyDigest, groupCount] = [reader.readFixed(64), reader.readFixed(32), reader.readUint()];
    const headProof = new Reader(certificate.subarray(reader.offset));
    readDigests(reader);
    const { destination, endIndex, accumulator, leaf } = await readStreamHead(reader);
    const [index, messages, rangeProof] = [reader.readUint(), new Reader(reader.readBytes()), readDigests(reader)];
    const [message, , frontier] = [messages.readBytes(), reader.readUint(), readDigests(reader)];
    [messages, reader].forEach((part) => part.expectEnd());

    const nodes = [await computeHash(Domain.StreamMessage, message), ...rangeProof];
    if (encodeHex(await computeAccumulator(frontier, index, nodes, endIndex)) !== encodeHex(accumulator)) {
      throw new VerificationError(`message ${index} does not match the accumulator of its stream`);
    }
    const streamRoot = await computeRoot(leaf, destination, groupCount, headProof);
    await verifyHeaderParts(keys, group, { epoch, streamRoot, signature }, bodyDigest);
    return findRoute(message, epoch, hash);
  });
}

function readList<T>(reader: Reader, readElement: () => T): T[] {
  const elements = [];
  for (let count = reader.readUint(); count > 0; count--) elements.push(readElement());
  return elements;
}

function readDigests(reader: Reader): Uint8Array[] {
  return readList(reader, () => reader.readFixed(32));
}

async function readStreamHead(reader: Reader) {
  const startOffset = reader.offset;
  const [destination, endIndex] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const accumulator = reader.readFixed(32);
  const continuityOffset = reader.offset;
  // The generation, the fault, the inducted head and the acknowledged index follow.
  reader.readUint();
  if (reader.readByte() !== 0) reader.readUint();
  if (reader.readByte() !== 0) {
    reader.readUint();
    reader.readFixed(12);
  }
  reader.readUint();
  const continuity = reader.bytes.subarray(continuityOffset, reader.offset);
  const isDefault = continuity.length === DEFAULT_CONTINUITY_BYTES && continuity.every((byte) => byte === 0);
  const encoding = reader.bytes.subarray(startOffset, isDefault ? continuityOffset : reader.offset);
  return { destination, endIndex, accumulator, leaf: await computeHash(Domain.StreamHead, encoding) };
}

/** Appends `nodes`, a message and its range proof, to the `frontier` at `startIndex`, and hashes the one at `endIndex`. */
async function computeAccumulator(frontier: Uint8Array[], startIndex: number, nodes: Uint8Array[], endIndex: number) {
  const roots = [...frontier];
  if (roots.length !== startIndex.toString(2).replaceAll("0", "").length) {
    throw new VerificationError(`a frontier at index ${startIndex} cannot have ${roots.length} roots`);
  }
  let index = startIndex;
  for (let node of nodes) {
    if (index >= endIndex) throw new VerificationError(`the range proof exceeds end index ${endIndex}`);
    let size = 1;
    while (index > startIndex && index % (2 * size) === 0 && index + 2 * size <= endIndex) size *= 2;
    for (let nodeIndex = index / size; nodeIndex % 2 === 1; nodeIndex = (nodeIndex - 1) / 2) {
      node = await computeHash(Domain.MerkleNode, roots.pop()!, node);
    }
    roots.push(node);
    index += size;
  }
  if (index !== endIndex) throw new VerificationError(`the range proof ends at index ${index}; expected ${endIndex}`);
  return computeHash(Domain.StreamAccumulator, encodeUint(endIndex), encodeUint(roots.length), ...roots);
}

function findRoute(message: Uint8Array, expectedEpoch: number, hash: bigint): CertifiedRoute {
  const reader = new Reader(message);
  if (reader.readByte() !== ROUTE_PAGE_TAG) throw new VerificationError("the certified message is not a route page");
  const [epoch] = [reader.readUint(), reader.readUint()];
  if (epoch !== expectedEpoch) throw new EpochError(epoch, expectedEpoch);
  const starts = readList(reader, () => ({ firstHash: reader.readUint64(), group: reader.readUint() }));
  const endHash = reader.readUint64() + 1n;
  const firstKeys = new Map(readList(reader, () => [reader.readUint(), encodeHex(reader.readFixed(32))] as const));
  reader.expectEnd();
  const route = starts
    .map((start, index) => ({ ...start, lastHash: (starts[index + 1]?.firstHash ?? endHash) - 1n }))
    .find(({ firstHash, lastHash }) => firstHash <= hash && hash <= lastHash);
  if (!route) throw new VerificationError(`the route page does not contain the name hash ${hash}`);
  return { route, firstKey: firstKeys.get(route.group) };
}
