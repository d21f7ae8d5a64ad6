# The gateway's key cache

## Problem

A gateway holds millions of keys, touches one per request at over 100,000 requests/s, and must confirm each revocation only when no copy of the key is left and no response can still be produced. Every receipt waits for that confirmation.

## Revoking a key that requests are using

| Option | Outcome |
|---|---|
| Copy the key into each request; on revocation cancel the requests and wait for them | Rejected on paper. A request blocked on a slow client or on a partition without a majority delays the confirmation, and the feed is ordered, so it delays every user's receipt. It also needs a cancelable context per request. |
| Lend the key only to a callback that does no I/O (`Session.UseKey`) | Chosen. A revocation waits for at most one chunk's encryption. The cost is one key derivation per 1 MiB chunk instead of one per object. |

Interrupting the client's socket is then not needed for wiping. It is still done, so that a stalled upload gets its 410 at once and a stalled download releases its plaintext.

## Overtaken key replies

The simple rule discards a reply whenever the feed has advanced past its position. In a wave of 556 erasures/s the feed can advance every 2 ms, which is about one lookup under load, so cold users would retry repeatedly exactly when the key leader is busiest (calculated, not measured). The cache instead remembers two generations of 32,768 revocations and discards a reply only if its own user is there, or if it is older than both.

## Layout

`experiments/keycachelayout`, 2 million keys, 32 cores shared with other jobs, three runs each. Collection CPU includes idle mark workers. The hit figure is wall time per operation with 32 goroutines and Zipf 1.01.

| Layout | One collection | Its CPU | Hit | Heap per key |
|---|---|---|---|---|
| One lock, `map[string]*list.Element`, LRU | 102 to 136 ms | 1,480 to 1,940 ms | 1,230 to 1,330 ns | 213 B |
| 64 shards, slots and maps without pointers, CLOCK | 2.8 to 3.3 ms | 5.7 to 8.6 ms | 196 to 208 ns, lease check included | 199 B |

The first draft put the slots in a private `mmap` region. Once `keymem` handles were pointer-free, an ordinary slice had the same collection cost with no `unsafe`.

The feed names users by storage ID while requests name them by user ID. A global reverse index would need two locks per insertion and eviction, with a race between them. Each shard has its own reverse map instead and a revocation visits all 64, which is 36,000 map lookups/s in the standard wave.
