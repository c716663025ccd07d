# outside-12: a readable TLS key and metrics token are accepted

**Found by** a model, as the tester "outside".

**Symptom.** The gateway and the node ran with those files in mode 0644.

**Cause.** Only TOML secrets had the check.

**Fix.** Both call `check_secret_mode`.

**Test.** `tls_key_that_other_users_can_read_is_refused`, and the last case of `token_file_is_private_stable_and_validated`.

**Cost.** Such files need `chmod 600`, and a scraper under another user needs its own copy of the token.
