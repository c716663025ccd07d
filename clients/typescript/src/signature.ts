/** The verification of Ed25519 signatures. All replies of a block have one certificate, which is verified once. */

import { decodeHex, joinBytes } from "./bytes.js";

/** A cluster has at most this many groups. */
const MAX_CACHE_ENTRY_COUNT = 1024;

const importedKeys = new Map<string, Promise<CryptoKey>>();
const results = new Map<string, Promise<boolean>>();

/** Returns the result of `compute`, which must depend only on `cacheKey`. A rejection is not kept. */
function computeOnce<T>(cache: Map<string, Promise<T>>, cacheKey: string, compute: () => Promise<T>): Promise<T> {
  let result = cache.get(cacheKey);
  if (!result) {
    if (cache.size === MAX_CACHE_ENTRY_COUNT) cache.delete(cache.keys().next().value!);
    cache.set(cacheKey, (result = compute()));
    result.catch(() => cache.delete(cacheKey));
  }
  return result;
}

/** Returns whether `signature` covers `statement` under the hexadecimal `key`. */
export function verifySignature(key: string, signature: Uint8Array, statement: Uint8Array): Promise<boolean> {
  // The copy keeps a later change of the arguments from giving the cache key another result.
  const [bytes, length] = [joinBytes([signature, statement]), signature.length];
  return computeOnce(results, `${key} ${length} ${String.fromCharCode(...bytes)}`, async () => {
    const importKey = () => crypto.subtle.importKey("raw", joinBytes([decodeHex(key)]), "Ed25519", false, ["verify"]);
    const importedKey = await computeOnce(importedKeys, key, importKey);
    return crypto.subtle.verify("Ed25519", importedKey, bytes.subarray(0, length), bytes.subarray(length));
  });
}
