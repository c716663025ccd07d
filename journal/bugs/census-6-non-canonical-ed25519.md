# census-6: `verify_signature` accepts a non-canonical Ed25519 point

Found by the model tester "census".

**How it showed.** A signature whose `R` had y = p + 1, or x = 0 with a sign, was valid. The SDK names RFC 8032, which refuses both.

**Cause.** The library follows ZIP-215, which omits those two rules.

**Fix.** `verify_ed25519` applies them to `R` and to the key before it calls the library. The verdict still depends on no platform.

**Test.** `ed25519_accepts_only_the_canonical_encoding_of_a_point`, which failed without the fix. It costs two comparisons.
