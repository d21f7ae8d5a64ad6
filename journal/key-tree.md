# Key tree layout

The tree must hold 40 million users, create over 100,000 a second, look up 250,000 a second on 8 cores and
remove 6,667 a second. [rotation-batching.md](rotation-batching.md) has the measurements.
[removal-cost.md](removal-cost.md) later changed the shape and the page cache, and pipelined the epochs.

## Records

| Option | Creation | Lookup | Removal |
|---|---|---|---|
| One record per node | Rewrites a 3.5 KB leaf | Reads it | 6 writes |
| One record per wrapped key | 1 write | 1 read | About 118 writes |
| **A record per user, a page per interior node** | 1 write | 1 read | About 43 writes |

These are calculated for 38 users a leaf; only the last was built. A user takes 93 bytes.

- The tree stops at 2^20 leaves, so the leader can cache every node key in an array (54 MB), and every
  replica every page (68 MB). A lookup is then one read and one unwrap. Both fill on demand.
- A key's random version is also the nonce of its wrappings, which saves 12 bytes per key.
- Every rotation replaces the root, so the root's version stands for all node versions at apply. The price
  is that any rotation makes an insertion in flight stale, so the sequencer has one update in flight and
  the work is parallel inside an update instead.
- The root record is the subject key wrapped under the root, which doubles as the check of a recombined root.
- Empty nodes are kept. They are bounded by the shape, and pruning would add a case to the keyless check.
- Erasing an unknown subject also rotates its path, because an uncommitted creation may have wrapped a key there.
- Lookups take no lock across the store. One that sees a record and a leaf key from different sides of a
  commit fails authentication and retries after the commit.

## Wrong guess

Cryptography was expected to dominate creation. In a profile, the two existence reads per user (build and
check) took 56% of the CPU, and cipher set-up 6%. Pebble's `Get` does not use Bloom filters in its last
level, so a miss there reads a data block. For removals, leaf scans took 33%, compaction 20%, and wrapping 20%.
