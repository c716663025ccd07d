/** Routing, encoding and signing of requests (docs/protocol.md). */

import {
  Reader,
  decodeHex,
  decodeText,
  encodeNamedText,
  encodeText,
  encodeUint,
  joinBytes,
  prefixLength,
} from "./bytes.js";
import { type Delegation, decodeField, encodeDelegation } from "./delegation.js";
import type { ClusterKeys, Signer } from "./keys.js";
import { Domain, Purpose, buildStatement, computeHash, isServicePrefix } from "./statement.js";

export const ActionKind = { Update: 0, Query: 1, Lookup: 2, Subscribe: 6, Inspect: 8, SubscribeWithoutServiceId: 15 };
export const SUBSCRIPTION_KINDS = [ActionKind.Subscribe, ActionKind.SubscribeWithoutServiceId];

const MAX_ARGUMENT_BYTES = 1 << 20;
const MAX_IDEMPOTENCY_KEY_BYTES = 128;

/** Who signs a request, and the further content that the signature covers. */
export interface Authentication {
  signer: Signer;
  delegation?: Delegation;
  idempotencyKey?: string;
}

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

export async function computeNameHash(service: string): Promise<bigint> {
  return new DataView((await computeHash(Domain.Name, encodeText(service))).buffer).getBigUint64(0);
}

/** Returns the group that hosts `service` until it moves. */
export async function routeService(keys: ClusterKeys, service: string): Promise<number> {
  return routeHash(keys, await computeNameHash(service));
}

export function routeHash(keys: ClusterKeys, hash: bigint): number {
  // An added group has no slots, and no entry until the client has learned its key.
  const slotGroup = keys.groups.findLastIndex(
    (group, index) => index === 0 || (group?.first_slot > 0 && group.first_slot <= hash >> 48n),
  );
  return keys.groups[slotGroup]?.successor ?? slotGroup;
}

/** Encodes an `Update` or `Query` action, or throws a `RangeError` if no replica would accept it. */
export function encodeCall(kind: number, service: string, method: string, argument: Uint8Array): Uint8Array {
  if (!isServicePrefix(service) || !service.includes("/")) {
    throw new RangeError(`invalid service name ${JSON.stringify(service)}: expected namespace/path in lower case`);
  }
  if (!/^\w{1,64}$/.test(method)) throw new RangeError(`invalid method name ${JSON.stringify(method)}`);
  if (argument.length > MAX_ARGUMENT_BYTES) {
    throw new RangeError(`the argument has ${argument.length} bytes; the limit is ${MAX_ARGUMENT_BYTES} bytes`);
  }
  return joinBytes([[kind], ...[encodeText(service), encodeText(method), argument].map(prefixLength)]);
}

/** Encodes an action whose `kind` is one of `SUBSCRIPTION_KINDS`. */
export function encodeSubscription(
  service: string,
  argument: Uint8Array,
  startIndex: number | undefined,
  kind = ActionKind.Subscribe,
): Uint8Array {
  const call = encodeCall(kind, service, "authorize_subscription", argument);
  return joinBytes([call, encodeOption(startIndex, encodeUint)]);
}

function encodeOption<T>(value: T | undefined, encodeValue: (value: T) => ArrayLike<number>): Uint8Array {
  return joinBytes(value === undefined ? [[0]] : [[1], encodeValue(value)]);
}

function encodeIdempotencyKey(key: string): Uint8Array {
  const bytes = encodeNamedText("the idempotency key", key);
  if (bytes.length === 0 || bytes.length > MAX_IDEMPOTENCY_KEY_BYTES) {
    throw new RangeError(`the idempotency key has ${bytes.length} bytes; expected 1 to ${MAX_IDEMPOTENCY_KEY_BYTES}`);
  }
  return prefixLength(bytes);
}

function encodeOptions({ delegation, idempotencyKey }: Partial<Authentication>): Uint8Array | undefined {
  if (delegation === undefined && idempotencyKey === undefined) return undefined;
  return joinBytes([encodeOption(delegation, encodeDelegation), encodeOption(idempotencyKey, encodeIdempotencyKey)]);
}

/** Returns the ID of the request with `reference` that the account of `authentication` sends to `group`. */
export function computeRequestId(
  keys: ClusterKeys,
  group: number,
  { signer, delegation }: Partial<Authentication>,
  reference: Uint8Array,
): Promise<Uint8Array> {
  const account = delegation ? decodeField("account", delegation.account, 32) : signer?.publicKey;
  const sender = encodeOption(account, (key) => key);
  return computeHash(Domain.Request, decodeHex(keys.cluster), encodeUint(group), sender, reference);
}

/** Returns the service of `request` if it is a call or a subscription. */
export function readService(request: PreparedRequest): string | undefined {
  const reader = new Reader(request.body.subarray(request.nonce.length));
  // The expiry precedes the action.
  reader.readUint();
  const hasCall = [ActionKind.Update, ActionKind.Query, ...SUBSCRIPTION_KINDS].includes(reader.readUint());
  return hasCall ? decodeText(reader.readBytes()) : undefined;
}

/** The request expires at `expiryMs`, or with its delegation if that is earlier. */
export async function prepareRequest(
  keys: ClusterKeys,
  group: number,
  authentication: Authentication | undefined,
  action: Uint8Array,
  expiryMs: number,
  nonce: Uint8Array = crypto.getRandomValues(new Uint8Array(16)),
): Promise<PreparedRequest> {
  const { signer, delegation } = authentication ?? {};
  expiryMs = Math.min(expiryMs, delegation?.expiry_ms ?? Infinity);
  const [expiry, options] = [encodeUint(expiryMs), encodeOptions(authentication ?? {})];
  const reference = joinBytes([nonce, expiry, await computeHash(Domain.Action, action, options ?? [])]);
  const id = await computeRequestId(keys, group, { signer, delegation }, reference);
  const signature = await signer?.signStatement(buildStatement(keys, Purpose.Request, group, 0, id));
  const trailer = encodeOption(signer, ({ publicKey }) =>
    joinBytes([publicKey, signature!, encodeOption(options, (bytes) => bytes)]),
  );
  return { group, expiryMs, id, nonce, reference, body: joinBytes([nonce, expiry, action, trailer]) };
}
