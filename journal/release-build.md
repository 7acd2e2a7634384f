# The release build

## Problem

A node's profile is flat: apart from the allocator and `memmove`, no function of ours has over 1%. Each turn of an event loop runs through the transport, the session, the executor and the B-tree with cold CPU caches, so code layout and inlining matter more than any one function.

## Options

| Option | Outcome |
|---|---|
| A profile in the repository, so that `cargo run --release` uses it | Not built. Stable Cargo cannot set compiler flags for one profile, and the file matches only one compiler version and set of symbol names |
| **Two builds in `scripts/build_release.sh`,** with `scripts/train_profile.py` between them | Chosen. CI and development builds take no longer |

The training runs the sale with cached and cold data, one busy database, a zone loss, TLS, the proxy, the archive, the history checker's serializable transactions, and the loads, index builds, queries and reports of `scripts/queries`. pgbench is left out, so that it shows the gain on a workload that the compiler has not seen. The C code of zstd and mimalloc is not profiled.

## Measurements

`celldb demo --databases 200 --rate 8000 --duration 6 --warm-up 1` on 8 Xeon cores of a busy machine, one run each: 534 µs per request without link-time optimization, and 361 µs with the script's build.

## What failed

Nodes end by signals, so they never write a profile at exit. LLVM's continuous mode maps the counters from their file instead. `llvm-profdata` rejected every such file as truncated, because it has value sites but no value data. Both builds therefore pass `-disable-vp`, which gives up the promotion of indirect calls.
