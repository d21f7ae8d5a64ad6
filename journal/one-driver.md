# One driver for the node and the simulation

## Problem

The decisions of the key service were free of I/O, but the code that called them existed twice: with goroutines in the node, and with
callbacks in the simulation. The safety checks in the node's copy were therefore never simulated. The package tests still passed
without the wait for a predecessor's lease, the term check after a call, the wipe of the root at step-down, or the gateway's last revocation check.

## Options

| Option | For | Against |
|---|---|---|
| One event loop with callbacks, as in etcd's Raft | No scheduler is needed | Every wait becomes a stored continuation, so the protocol no longer reads from top to bottom. Lookups would pass through one goroutine, or need a second path. |
| The real node under `testing/synctest` | No change to the node | The order of goroutines is random, so a seed does not replay |
| Blocking code behind a `Scheduler` interface; the simulation runs each task as an `iter.Pull` coroutine | The node keeps its goroutines and its concurrent lookups, and a seed replays | The driver may block only in `Scheduler.Wait`, and must hold no mutex there |

The third was built; the others were rejected on paper. The simulation's own scheduler has about 100 lines. A crash unwinds a node's coroutines
with a panic, so the driver must not wait in a deferred call. Go's `select` chooses at random, so the creation queue became a slice with a signal.

All existing scenarios passed on the shared driver without a change to it, as did 300 seeds of each of the three random fault mixes. The simulation still has its own
short loop around the archive writer, and does not run the witness comparison, the fence scan or multiraft's membership changes.

The benchmarks of `internal/keyservice` on 4 threads, three alternating runs on a heavily loaded machine, show no cost beyond their noise:

| Users/s | Before | After |
|---|---|---|
| Lookups | 271,000 to 294,000 | 261,000 to 322,000 |
| Erasures to receipt | 13,900 to 16,400 | 14,600 to 15,500 |
| Creations | 83,000 to 91,000 | 83,000 to 91,000 |

## Mutation tests

A build for each mutant would cost seconds each. One build with a switch around every listed check runs all of them in 13 s on a busy 32-core machine (63 s of CPU).

The checks were listed by reading the code, not by a tool. With tests written for the four known gaps and for the member, lease and join decisions, 32 of
170 mutants still survived, most of them rejections in `state` that no correct leader provokes. One was no removal of a check, and one,
`Replacement == nil` in `CanCloseRound`, is implied by the approval rule; both left the list. The others got tests. The leader's check of its own term when
it renews its lease was implied by the check after each call, and was deleted.
