# Creations built on the epochs in flight

## Problem

Beside 100 sign-ups/s and 80,000 requests/s, 0.3.0 removed under 10,000 users/s, against a target of 12,000. For each waiting sign-up the
sequencer drained all epochs, and built none until the creation had committed ([removal-cost.md](removal-cost.md)).

The serial stages set the limit. In a profile with 3 million users, a removal took about 35 µs in apply and 25 µs in the sequencer's own goroutine,
which allows about 28,000/s. All five key nodes together used about 500 µs, so 15,000/s take a quarter of a 32-core machine.

## Design

Creations and epochs share one pipeline, and each is built on all that precede it. The log format and the checks at apply are unchanged.

- A creation wraps its keys under the node keys of the last epoch in flight, and names that epoch's root, so it is rejected if the epoch is.
- An epoch includes the nodes and users of the creations in flight. Apply compares them with the tree, so it is rejected if a creation was lost or left out an erased user.
- A creation never uses a node that another creation in flight adds; it waits for that one. A proposal that times out may still commit, and its replacement would add the same node
  under another key. A successor of the replacement would then be accepted with a key that nothing unwraps. Naming the parent's version in the log would also prevent that, but needs a new
  format, and only bulk creation conflicts often. That stays serial, as before.

`test/model/tree_pipeline.pml` checks these rules over 9 million states, and finds a counterexample for each of five planted bugs. In its first run, the simulation's new scenario built
120 creations on epochs and 28 epochs on creations, and saw 3 creations rejected.

## Result

An otherwise idle 32-core machine, a fresh `dev` cluster for each run, the versions alternated. The app workload ran at 80,000 requests/s for 15 s on 2 million users, with 25,000 erasures/s
offered (`scripts/benchmark-scenarios.sh removal-rate`).

| | Draining for each creation | Pipelined, with no other change |
|---|---|---|
| Receipts/s | 8,167; 9,833; 9,333 | 11,667; 14,667; 15,000 |
| Sign-up median, ms | 62; 37; 43 | 144; 95; 96 |
| Write p99, ms | 614; 59; 175 | 578; 404; 106 |
| Cores of the key nodes | 5.6; 6.2; 5.6 | 8.5; 7.9; 7.9 |

**Wrong guess.** I expected faster sign-ups too. Under a backlog they became twice as slow, because the pipeline was now always full and each waited behind six epochs.
The limit on epochs in flight now falls toward two while their latency exceeds twice its recent minimum by 20 ms.

The next table has every change below in both columns. Each run was a wave of 6,667/s for 12 s beside 105,000 standard writes/s on 1 million users, and then the app workload at 80,000 requests/s
for 12 s with 20,000 erasures/s offered.

| | Always 6 in flight | 2 to 6 |
|---|---|---|
| Backlog: receipts/s | 15,000; 18,167; 15,500 | 14,333; 18,833; 16,833 |
| Backlog: sign-up p99, ms | 363; 185; 373 | 188; 121; 158 |
| Backlog: write p99, ms | 791; 116; over 1% refused | 211; 40; 138 |
| Wave: sign-up p99, ms | 371; 35; 28 | 31; 29; 29 |
| Wave: write p99, ms | 819; 55; 19 | 21; 22; 18 |
| Wave: receipt p99, s | 1.5; 0.9; 0.9 | 0.9; 0.9; 0.9 |
| Wave: refused writes | 11,269; 0; 0 | 0; 0; 0 |
| `BenchmarkRemoveOverSlowNetwork` on a busy machine, removals/s | 16,066; 17,344; 16,285 | 15,497; 15,741; 18,265 |

In the first run of the left column the machine's CPUs waited 44 s for their host, so its wave rows say little about the limit.
**A backlog still takes the write p99 above 50 ms** on a machine whose cores the key nodes share with the other roles.

## Cheaper removals

`BenchmarkEraseUsers` with one member erased 1 million of 3 million users. The four builds ran at the same time, three times, on a machine with a load average of 100 to 250.
Each row adds one change, and the figures are per removal.

| Build | Changed function, µs | All CPU, µs | KB written |
|---|---|---|---|
| Pipelined | | 209; 208; 203 | 6.0; 5.8; 6.3 |
| Pages in an array instead of the write buffer's B-tree | Insertion 12.5; 11.9; 12.0 to 9.5; 9.0; 9.1 | 216; 209; 205 | 6.4; 5.9; 6.2 |
| Compaction at 16 to 24 sublevels instead of 8 to 12 | Compaction 21.9; 19.6; 20.1 to 11.3; 9.7; 6.1 | 204; 201; 189 | 4.4; 4.1; 3.8 |
| Key memory from the processor's last shard, and a search of predecessors without parents | Allocation 5.6; 5.1; 5.9 to 2.3; 2.4; 2.1. Search 4.6; 5.8; 4.0 to 3.8; 4.6; 3.6 | 200; 195; 186 | 4.2; 4.7; 3.5 |

Together they save 5 to 8% of the CPU time and about 30% of the bytes. The array shows no gain in the total, where the random compaction threshold
matters more. It stays because it shortens apply, which is serial, from 34.5 to 31.7 µs.

The deeper level 0 was not measured with 40 million users, nor with more users than the table of wrapped keys holds, where a lookup reads Pebble.

## What remains

The profile is flat. The leader spends a quarter of its time on rotations, a third of that on setting up two ciphers for each node, and a tenth on receipts.
Larger epochs would share more nodes, but sign-ups wait behind them.
