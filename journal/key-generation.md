# Key generation without a dealer

## Problem

`ssc cluster init` dealt every share on one machine, which could then sign for every group. A change of members needs
the same protocol through consensus, where members can be silent or Byzantine.

## The protocol

`frost-ed25519` offers `part1` to `part3`. They assume private channels, need all n participants, and name a culprit only
to the victim.

| Question | Options | Choice |
|---|---|---|
| Private channels | TLS between all pairs; or encryption inside a broadcast | HPKE (RFC 9180) inside the broadcast, so one transcript serves both a relay and consensus |
| Blame | Reveal the member's one decryption key, which exposes all its shares and forces a restart; a zero-knowledge proof of decryption, which no library here has; one key per (member, dealer) | One key per pair: 32 bytes per member in the announcement. A complaint reveals only what the faulty dealer knew |
| Silent members | Wait for all n; or close a phase at 2f + 1 | Both. That needs the library's steps below `part2` and `part3` (its `internals` feature) |
| State between rounds | Store the library's secret packages; or derive all from one seed | One seed. The polynomial also depends on the announcements, so a relay that shows two sets gets two independent polynomials |

Two defects of the first design, both found by reasoning before it ran:

- Binding the ciphertexts to the announcements made an honest member complain about an honest dealer when a relay showed
  them different announcements, and thereby reveal a key. Signatures now cover the earlier phases, so the dealing is
  refused before decryption.
- The last dealer can make its own share zero. The library refuses to serialize that verifying share and our key file
  refused to load it, so one faulty member could have stopped all others. Only the group key must now be non-zero.

## Authenticating the hosts

| Option | Commands per host | Weakness |
|---|---|---|
| A shared token | 1 | The coordinator knows it, and can enroll 2f + 1 keys of its own |
| Trust on first use, then compare fingerprints | 1 | Safe only if the operator really compares 420 lines |
| Host keys pinned in the inventory | 2 | Needs a trusted channel for the inventory, which installing the binary needs anyway |

We pin host keys, and print fingerprints as well. Hosts do not connect to each other, because every host needs the keys
of all groups, and a star with one open port is simpler than 420 × 420 connections.
