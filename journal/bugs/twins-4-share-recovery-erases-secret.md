# twins-4: a share recovery erased the secret of the next key generation

**Found by** a model, as the tester "twins".

**Symptom.** A rotation that waited for a member with an old key file took 34 s instead of 2 s.

**Cause.** The installation of any share erased the pending secret, even one of a later epoch.

**Fix.** A share erases only the secrets up to its own epoch. It costs nothing, and no attempt failed.

**Test.** `a_share_recovery_keeps_the_secret_of_the_next_key_generation`.
