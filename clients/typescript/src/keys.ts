/** The key of a user, and the keys of a cluster. */

import { decodeHex, joinBytes } from "./bytes.js";
import { checkPlatform } from "./platform.js";
import { setTypeTag } from "./type_tags.js";

/** What signs requests. Implement it to sign elsewhere, such as in a wallet. */
export interface Signer {
  /** The Ed25519 public key, which services see as `Caller::User`. */
  readonly publicKey: Uint8Array;
  signStatement(statement: Uint8Array): Promise<Uint8Array>;
}

/** The PKCS #8 encoding of an Ed25519 key is this and the seed (RFC 8410). */
const PKCS8_PREFIX = decodeHex("302e020100300506032b657004220420");

/** An Ed25519 key in WebCrypto. Scripts cannot read its secret half, but IndexedDB can store `keyPair`. */
export class SigningKey implements Signer {
  static {
    setTypeTag(this, "ssc.SigningKey");
  }

  private constructor(
    readonly keyPair: CryptoKeyPair,
    readonly publicKey: Uint8Array,
  ) {}

  static async generateKey(): Promise<SigningKey> {
    checkPlatform();
    return SigningKey.fromKeyPair(await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]));
  }

  static async fromKeyPair(keyPair: CryptoKeyPair): Promise<SigningKey> {
    checkPlatform();
    return new SigningKey(keyPair, new Uint8Array(await crypto.subtle.exportKey("raw", keyPair.publicKey)));
  }

  /** `seed` is the 32 bytes of `secret_key` in a key file. */
  static async fromSeed(seed: Uint8Array): Promise<SigningKey> {
    checkPlatform();
    if (seed.length !== 32) throw new RangeError(`the seed has ${seed.length} bytes; expected 32`);
    const importSecret = (isExtractable: boolean) =>
      crypto.subtle.importKey("pkcs8", joinBytes([PKCS8_PREFIX, seed]), "Ed25519", isExtractable, ["sign"]);
    // An export as JWK is WebCrypto's only way to derive the public key.
    const { kty, crv, x } = await crypto.subtle.exportKey("jwk", await importSecret(true));
    const publicKey = await crypto.subtle.importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]);
    return SigningKey.fromKeyPair({ publicKey, privateKey: await importSecret(false) });
  }

  async signStatement(statement: Uint8Array): Promise<Uint8Array> {
    return new Uint8Array(await crypto.subtle.sign("Ed25519", this.keyPair.privateKey, joinBytes([statement])));
  }
}

/** The output of `ssc cluster export`. It is all that a client trusts, so do not fetch it from the gateway. */
export interface ClusterKeys {
  cluster: string;
  max_request_lifetime_ms: number;
  idempotency_retention_ms?: number;
  /** A retired group has the `successor` that routes its names. */
  groups: { first_slot: number; epoch: number; key: string; successor?: number }[];
}

/** Throws if `keys` is malformed. */
export function validateClusterKeys(keys: ClusterKeys): void {
  decodeHex(keys.cluster, 16);
  if (!(keys.max_request_lifetime_ms > 0)) throw new RangeError("max_request_lifetime_ms must be positive");
  if (keys.groups[0]?.first_slot !== 0) throw new RangeError("the first group must have first_slot 0");
  const lastIndexWithSlots = keys.groups.findLastIndex((group) => group.first_slot !== 0);
  for (const [index, group] of keys.groups.entries()) {
    decodeHex(group.key, 32);
    if (index <= lastIndexWithSlots && !(group.first_slot > (keys.groups[index - 1]?.first_slot ?? -1))) {
      throw new RangeError(`group ${index} has first_slot ${group.first_slot}; expected increasing values`);
    }
  }
}
