# A worker printed a secret in a configuration error, and misread byte order marks

This covers specs-14, reports-7 and reports-8.

**Found by** the model testers "specs" and "reports".

**Symptom.** With `headers.authorization = "Bearer SECRET"`, or a syntax error in that line, standard error had the secret. A token or a PEM file with a byte order mark gave
a misleading error, and the gateway silently dropped such a certificate from its chain.

**Cause.** The TOML error quotes its line, and serde quotes a value of the wrong type. The PEM reader skips a section whose first line has a prefix.

**Fix.** The worker uses the loader of the other TOML files, which reports only the line number, and keeps only the expected type from serde's message. It no longer prints an invalid
header name or the scheme of a URL, and `Endpoint` has no URL in its debug output. One function reads tokens and PEM files without the mark at the start of any line.

**Tests.** `invalid_configuration_names_its_cause_and_no_secret`, and `server_gets_exactly_the_named_target_and_a_secret_without_its_byte_order_mark`. Both fail without the fix.

**Not changed.** The `file` of a header may be readable by other users, because container platforms mount secrets that way.
