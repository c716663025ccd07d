/** SHA-256 in Node, whose WebCrypto passes each hash to another thread. That costs far more than hashing a proof node. */

import { createHash } from "node:crypto";

export function computeSha256(input: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  return Promise.resolve(new Uint8Array(createHash("sha256").update(input).digest()));
}
