# Copysets for volumes

## Problem

With random placement nearly every volume has its own three nodes. Six of 600 nodes lost at once then lost some photos with a probability of 10%. The target is under 1%, with 10 TB still repaired in 30 minutes.

## Options

**Fixed groups** of nine nodes in each zone give 16,200 triples, but only eight destinations for a lost node: 43 minutes, calculated. A **Latin square** or a window on a ring needs stable node numbers, and
moves data whenever they shift. Neither was built.

**Copysets that follow from the records** need no stored state. New volumes share them once a node is in 32, a move prefers a destination that forms an existing one, and repair goes anywhere when that
destination is busy. While the mean exceeds 48 for each node, small ones are dissolved into larger ones that differ in one node.

`BenchmarkTwoPetabytes`, one run each. The random row is the same planner with the preferences and both limits removed, which is the placement of release 0.3.0. It is below that release's 10% because
[reuse](volume-planning.md) leaves fewer volumes.

| Placement | Copysets | Six nodes: probability, mean loss | Twelve nodes | Repair of 10 TB |
|---|---|---|---|---|
| Random | 119,890 | 6.5%, 17 GB | 51%, 24 GB | 7.3 min |
| Copysets, first version | 15,182 | 0.86%, 133 GB | 8.9%, 139 GB | 14.5 min |
| The same with limits of 12 and 18 | 12,389 | 0.68%, 162 GB | 7.2%, 170 GB | 14.5 min |
| **Copysets, with rebalancing restricted** | 9,592 | 0.55%, 209 GB | 5.7%, 216 GB | 14.5 min |
| The same after five years | 9,767 | 0.56%, 209 GB | 5.8%, 213 GB | 14.5 min |

The model limits only the destinations, to 40 MB/s for each disk. Copysets also have fewer sources, so their real disadvantage may be larger.

**A wrong guess.** The first version let rebalancing add copysets freely, and relied on dissolving them. Lower limits hardly helped, because evening out single disks created most of them. Above the limit,
rebalancing now adds one only between nodes that differ by 8%. That costs balance: after five years nodes are within 6.4% of the mean, and month 59 ended at 12%.

Dissolving gains little by itself in the short tests: 1,397 copysets against 1,441 after eight months on 90 nodes. It stays because nothing else undoes what repairs add; the five years were not run without it.

## Decision

Copysets. The expected loss in bytes is the same, 1.1 GB for six nodes, but it comes in a twelfth as many incidents, and each incident needs a restore whatever its size. Repair takes twice as long, half of its target.
