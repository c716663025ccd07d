/** Routing, encoding and signing of requests (docs/protocol.md). */

import { decodeHex, encodeText, encodeUint, joinBytes, prefixLength } from "./bytes.js";
import type { ClusterKeys, Signer } from "./keys.js";

/** The first byte of each kind of hash input. */
export const Domain = { MerkleNode: 1, Name: 2, Action: 3, Request: 4, Reply: 5, Body: 7, Header: 8, Outcome: 14 };
export const Purpose = { Request: 1, Header: 2 };
export const ActionKind = { Update: 0, Query: 1, Lookup: 2 };

const MAX_ARGUMENT_BYTES = 1 << 20;
const MAX_SERVICE_NAME_BYTES = 128;

/** A request that is ready to send. It is plain data, which IndexedDB can store. */
export interface PreparedRequest {
  readonly group: number;
  /** The last block time at which the group accepts it. */
  readonly expiryMs: number;
  readonly id: Uint8Array;
  readonly nonce: Uint8Array;
  /** The encoded `Reference`, by which a lookup names it. */
  readonly reference: Uint8Array;
  /** The encoded `Request`. */
  readonly body: Uint8Array;
}

export async function computeHash(domain: number, ...parts: ArrayLike<number>[]): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", joinBytes([[domain], ...parts])));
}

/** Returns the 60 bytes that a signature covers. */
export function buildStatement(keys: ClusterKeys, purpose: number, group: number, epoch: number, digest: Uint8Array) {
  const scope = new DataView(new ArrayBuffer(6));
  scope.setUint16(0, group, true);
  scope.setUint32(2, epoch, true);
  return joinBytes([[4], encodeText("ssc1"), [purpose], decodeHex(keys.cluster), new Uint8Array(scope.buffer), digest]);
}

export async function computeSlot(service: string): Promise<number> {
  return new DataView((await computeHash(Domain.Name, encodeText(service))).buffer).getUint16(0);
}

export async function routeService(keys: ClusterKeys, service: string): Promise<number> {
  const slot = await computeSlot(service);
  return keys.groups.findLastIndex((group) => group.first_slot <= slot);
}

/** Encodes an `Update` or `Query` action, or throws a `RangeError` if no replica would accept it. */
export function encodeCall(kind: number, service: string, method: string, argument: Uint8Array): Uint8Array {
  const segments = service.split("/");
  const isSegment = (text: string) => /^[a-z0-9_.-]+$/.test(text) && text !== "." && text !== "..";
  if (service.length > MAX_SERVICE_NAME_BYTES || segments.length < 2 || !segments.every(isSegment)) {
    throw new RangeError(`invalid service name ${JSON.stringify(service)}: expected namespace/path in lower case`);
  }
  if (!/^\w{1,64}$/.test(method)) throw new RangeError(`invalid method name ${JSON.stringify(method)}`);
  if (argument.length > MAX_ARGUMENT_BYTES) {
    throw new RangeError(`the argument has ${argument.length} bytes; the limit is ${MAX_ARGUMENT_BYTES} bytes`);
  }
  return joinBytes([[kind], ...[encodeText(service), encodeText(method), argument].map(prefixLength)]);
}

export async function prepareRequest(
  keys: ClusterKeys,
  group: number,
  signer: Signer | undefined,
  action: Uint8Array,
  expiryMs: number,
  nonce: Uint8Array = crypto.getRandomValues(new Uint8Array(16)),
): Promise<PreparedRequest> {
  const expiry = encodeUint(expiryMs);
  const reference = joinBytes([nonce, expiry, await computeHash(Domain.Action, action)]);
  const sender = signer ? [1, ...signer.publicKey] : [0];
  const id = await computeHash(Domain.Request, decodeHex(keys.cluster), encodeUint(group), sender, reference);
  const signature = await signer?.signStatement(buildStatement(keys, Purpose.Request, group, 0, id));
  const body = joinBytes([nonce, expiry, action, sender, ...(signature ? [signature, [0]] : [])]);
  return { group, expiryMs, id, nonce, reference, body };
}
