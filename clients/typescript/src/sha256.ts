/** SHA-256. The WebCrypto of Node passes each hash to another thread, which costs far more than hashing a proof node. */

import { findNodeModule } from "./platform.js";

const nodeCrypto = findNodeModule<typeof import("node:crypto")>("node:crypto");

export async function computeSha256(input: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  if (nodeCrypto) return new Uint8Array(nodeCrypto.createHash("sha256").update(input).digest());
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input));
}
