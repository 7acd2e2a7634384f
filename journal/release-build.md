# The release build

## Problem

A node's profile is flat: apart from the allocator and `memmove`, no function of ours has over 1%. Each turn of an event loop runs through the transport, the session, the executor and the B-tree with cold CPU caches, so code layout and inlining matter more than any one function.

## Options

| Option | Outcome |
|---|---|
| A profile in the repository, so that `cargo run --release` uses it | Not built. Stable Cargo cannot set compiler flags for one profile, and the file matches only one compiler version and set of symbol names |
| Fat LTO with one codegen unit, for every release build | Not timed. Beside two other builds of lower priority, it had not ended after 10 minutes on 32 cores, where the default build alone takes 2 |
| **Two builds in `scripts/build_release.sh`,** with `scripts/train_profile.py` between them | Chosen. CI and development builds take no longer |

The training runs the sale with cached and cold data, one busy database, a zone loss, TLS, the proxy, the archive, the history checker's serializable transactions, and the loads, index builds, queries and reports of `scripts/queries`. pgbench is left out, so that it shows the gain on a workload that the compiler has not seen. The C code of zstd and mimalloc is not profiled.

## Measurements

The runs alternate on 8 Xeon cores of a busy machine. The plain build has no link-time optimization, so the gain includes that of thin LTO, which `cargo build --release` has too, and of one codegen unit.

| Workload | Plain | The script's build |
|---|---|---|
| `demo --fault none --cold --history 300 --cache-mib 4 --databases 200 --rate 6000`, µs per request | 590, 600, 765 | 499, 479, 591 |
| Its compute nodes | 217, 225, 283 | 174, 166, 208 |
| `demo --databases 200 --rate 8000`, with a frozen zone, one run | 534 | 361 |
| `pgbench -S -M prepared -c 16`, per second | 24,603, 22,974, 13,745 | 23,955, 22,237, 15,674 |
| `pgbench -N -M prepared -c 16`, per second | 1,676, 1,836, 1,299 | 2,302, 1,739, 1,758 |

Point reads gain nothing. They wait for six hops, and most of their profile is spinning, 69% of it on log nodes.

## What failed

Nodes end by signals, so they never write a profile at exit. LLVM's continuous mode maps the counters from their file instead. `llvm-profdata` rejected every such file as truncated, because it has value sites but no value data. Both builds therefore pass `-disable-vp`, which gives up the promotion of indirect calls.
