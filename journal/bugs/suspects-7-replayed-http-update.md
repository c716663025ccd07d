# suspects-7, recorded-8: an HTTP update from the log of a replica runs again

**Open.** No fix exists within the documented interface. Its expected failure is `known-bugs/http_update_from_log_runs_again.py`.

**Found by** a model, as the tester "suspects".

**Symptom.** A POST with a bearer token was read from the log of one replica, and submitted three times with new nonces. The service made four transfers.

**Cause.** An HTTP update has no signature, and its ID covers the nonce. The log and each backup also hold its headers in plaintext.

## Why no fix exists

The interface has three parts: a service sees the method, the headers and the body; anybody may send a request without a key; and two equal requests are two
updates. Every member executes the service, so it knows all bytes of a request. It can send those to any public gateway as an ordinary client. That
run and the run in which the user sends the request twice have the same inputs at every gateway and every honest member, and the second must run twice.

The expected failure does just that. It takes the token from the log, and uses no protocol of the replicas.

| Attempt | Why it fails |
|---|---|
| Derive the nonce from the content, with a random part that the gateway adds | The member chooses another random part. This would stop only the tester's script, which changes nothing but the nonce |
| Deduplicate by content | It merges equal honest requests, and one changed header evades it |
| Gateways sign their updates, with keys in the registry | The member sends its copy through such a gateway. It also ends "anybody may run a gateway" |
| The gateway encrypts the headers, or replaces credentials by a digest | Execution needs the plaintext, or the digest becomes the credential. Signing gateways and digests together would work, but deployed hooks compare the token itself, and would refuse every user |
| Keep the headers out of the log | A member replays its log after a restart, and a faulty one reads its memory |

The fourth row is a possible new mode, for services that opt in and name their gateways. It changes whom a service trusts, so it is a feature.

## What has changed

The threat model said that f members cannot repeat a result, without this exception. It now has it, and docs/http.md says that a token or a cookie protects
nothing against a member or a reader of backups. A signature over a unique ID, which the service deduplicates, or a signed update does.
