# The guest SDK

## Problem

The budget is about 3 us per small update and 1 KB per continuation. The runtime resets every dirty line of guest memory
after a transaction, and stores every word that differs from the initial image at an await. The guest's allocator and
executor therefore decide both figures.

## Allocator and build settings

Each row changes one thing in Beryl's modules, measured with `cargo bench -p ssc-runtime --bench beryl -- Cranelift`. Fuel
and sizes are deterministic. The host was overloaded (load average above 100 on 32 cores), so a time is the best of 15
rounds, and only the gap to dlmalloc is clearly larger than the noise.

| Variant | `set_profile` us | `set_profile` fuel | Continuation of chat / transfer / post to 75 feeds, B |
|---|---|---|---|
| Chosen: bump pointer, free lists, zero on free, opt-level 3 | 0.9 | 13,511 | 198 / 506 / 870 |
| No zeroing | 0.9 | 13,511 | 738 / 694 / 2,060 |
| Rust's default dlmalloc | 6.2 | 37,195 | 1,187 / 1,077 / 2,019 |
| opt-level "s" (module of 105 KB instead of 119 KB) | 1.2 | 15,404 | 198 / 506 / 870 |
| No initial heap | 1.5 | 13,479 | 198 / 506 / 870 |

- dlmalloc grows the memory in every invocation, because memory is reset. That is probably most of its cost.
- Zeroing costs under 1% of the fuel, and only `async` methods enable it.
- The initial heap of 256 KiB gains nothing here: these cases fit in the rest of the last data page. It stays because
  the size of that rest is an accident of the module's data, and a `memory.grow` costs 8,000 fuel per page.
- A pure bump allocator was not tried. A loop of awaits would grow its continuation without bound.

## Executor

Sending a call when it is created, not when it is first polled, makes program order the delivery order under any
combinator. Leaf futures register real wakers, so `select` and `FuturesUnordered` work. One waiter suspends until all its
handles are ready; several suspend until any is. `join_all` is one waiter, and so resumes once.

## Unknown fields

A `#[serde(flatten)]` catch-all in every struct depends on the author remembering it. Detecting ignored fields while
decoding misses `get` followed by `insert` across an await, and fields that serde buffers. The SDK instead merges three
encodings at write time: stored, stored as the running type re-encodes it, and new. A scan of the map keys skips the merge
in the usual case. The price is one read in `insert` of a struct, which `overwrite` avoids.

Two cases needed more than the plain merge. A field renamed with `#[serde(alias)]` looks unknown, and copying it back
makes a duplicate field, so a merge is checked by decoding it. An element of a `Vec` has no identity, so an ambiguous
write fails instead of attaching fields to the wrong element. [services-2](bugs/services-2-aliased-map-key.md) replaced this merge.

## CBOR

`minicbor-serde` encodes. Its decoder does not accept null for `()` or an integer for a float, and a JSON client without a
schema sends both, so the SDK has its own. A wrong guess: that encoder writes a `char` as its code point, not as text,
which the first decoder refused.

## The allocator of the `ssc` binary

glibc against mimalloc 2.0 (through `LD_PRELOAD`), in replica CPU seconds per 1,000 updates/s, with
`ssc bench workloads/beryl_peak.toml --groups 2 --duration-scale 0.12` on the same overloaded host:

| Options | glibc | mimalloc |
|---|---|---|
| `--replicas 4 --rate-scale 2`, alternating | 7.4, 6.9, 6.1 | 7.8, 6.5, 8.1 |
| `--replicas 1 --rate-scale 8`, each pair at the same time | 0.96, 1.49, 1.53 | 0.90, 1.39, 1.40 |

The first comparison showed only noise and nearly led to keeping glibc. Running each pair at the same time exposes both
to the same load, and shows a gain of 6% to 8%. The binary uses mimalloc 2, without transparent huge pages.

It costs memory. The peak RSS of an idle replica in a debug build rose from 16 to 17 MiB, and from 30 to 34 MiB with
Beryl's four modules loaded; the limit is 40 MiB. Under the second load it was 86 to 104 MiB instead of 76 to 80 MiB.
