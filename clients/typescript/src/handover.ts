/** Following a group from the key that the client trusts to its current one (docs/protocol.md, "Handovers"). */

import { Reader, encodeHex, encodeUint } from "./bytes.js";
import { EpochError, VerificationError } from "./errors.js";
import type { ClusterKeys } from "./keys.js";
import { Domain, computeHash } from "./statement.js";
import { type Attempt, Exchange } from "./transport.js";
import { refuseMalformed, verifyHeader } from "./verification.js";

const SIGNATURE_BYTES = 64;

/** Advances the entry of `group` in `keys` by one epoch, if its key has signed the handover in `certificate`. */
async function applyHandover(keys: ClusterKeys, group: number, certificate: Uint8Array): Promise<void> {
  const reader = new Reader(certificate.subarray(0, -SIGNATURE_BYTES));
  const [epoch, view, height, timeMs] = [reader.readUint(), reader.readUint(), reader.readUint(), reader.readUint()];
  // A concurrent operation may have applied it.
  const isApplied = () => epoch < keys.groups[group]!.epoch;
  if (isApplied()) return;
  const digests = reader.readFixed(96);
  const checkpoint = [encodeUint(reader.readUint()), reader.readFixed(32)];
  const [replyRoot, streamRoot] = [reader.readFixed(32), reader.readFixed(32)];
  const handover = reader.bytes.subarray(reader.offset);
  if (reader.readByte() !== 1) throw new VerificationError(`the certificate of epoch ${epoch} has no handover`);
  // The height, the view and the digest of the handover block precede the key.
  reader.readUint();
  reader.readUint();
  reader.readFixed(32);
  const key = encodeHex(reader.readFixed(32));

  const fields = [encodeUint(epoch), encodeUint(view), digests, ...checkpoint, handover];
  const details = await computeHash(Domain.Details, ...fields);
  const signature = certificate.subarray(-SIGNATURE_BYTES);
  if (isApplied()) return;
  await verifyHeader(keys, group, { epoch, height, timeMs, details, streamRoot, signature }, replyRoot);
  if (!isApplied()) keys.groups[group] = { ...keys.groups[group]!, epoch: epoch + 1, key };
}

/**
 * Advances the entry of `group` in `keys` along `chain`, the response of `/v1/handovers`.
 *
 * @throws VerificationError
 */
export function applyHandovers(keys: ClusterKeys, group: number, chain: Uint8Array): Promise<void> {
  return refuseMalformed(async () => {
    const reader = new Reader(chain);
    for (let count = reader.readUint(); count > 0; count--) await applyHandover(keys, group, reader.readBytes());
    reader.expectEnd();
  });
}

/** Fetches and applies the handovers of `group` up to the epoch of the header with which `response` starts. */
export async function followHandovers(
  keys: ClusterKeys,
  group: number,
  response: Uint8Array,
  source: Attempt,
): Promise<void> {
  const targetEpoch = await refuseMalformed(() => Promise.resolve(new Reader(response).readUint()));
  const deadlineMs = performance.now() + source.timeoutMs;
  for (let epoch; (epoch = keys.groups[group]?.epoch ?? targetEpoch) < targetEpoch;) {
    const exchange = new Exchange(source.signal);
    exchange.setTimeout(Math.ceil(deadlineMs - performance.now()));
    try {
      await exchange.postRequest(source.gateway, `/v1/handovers?group=${group}&epoch=${epoch}`, new Uint8Array());
      await applyHandovers(keys, group, await exchange.readBody());
    } finally {
      exchange.close();
    }
    if (keys.groups[group]!.epoch === epoch) throw new EpochError(targetEpoch, epoch);
  }
}
