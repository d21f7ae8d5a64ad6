# Values in log segments or in Pebble

## Problem

Three replicas share one disk of about 880 MB/s. At 150,000 writes/s each replica
may write about 1,950 bytes per 1,150-byte value, the log included.

## Options

`go -C experiments run ./pebblevalues -design D -replicas 1 -writes 4000000 -reads 32000`
uses the real log without Raft: a million users of Zipf activity, values of 575 to
1,725 bytes, 80% overwrites once a user has a record, 1.4 GB live at the end, every
read checked. Three alternating runs on the 32-core machine while it was heavily
loaded (load average 150 to 300), so bytes are reliable, CPU is approximate, and
rates are only indicative.

| Design | Written per write | Read per write | CPU per write | Writes/s | On disk | Reads/s |
|---|---|---|---|---|---|---|
| `engine`: values stay in the log | 1,396 to 1,406 B | 629 to 679 B | 8.9 to 9.6 µs | 143k to 161k | 2.8 to 3.0 GB | 33k to 54k |
| `pebble-blobs` | 3,212 to 3,266 B | 0 | 19.9 to 23.6 µs | 50k to 113k | 3.4 to 3.5 GB | 32k to 42k |
| `pebble-inline` | 4,073 to 4,182 B | 0 | 21.9 to 23.3 µs | 104k to 118k | 2.9 to 3.1 GB | 37k to 44k |
| `pebble-pointers`: memtable, never frees the log | 1,271 to 1,275 B | 0 | 6.5 to 8.1 µs | 191k to 263k | 4.7 GB | 42k to 61k |

By written bytes the disk allows 209,000, 90,000 and 71,000 replicated writes/s for
the first three. The engine wins.

Its cost is reads. The log bypasses the page cache, so reclamation and the first
read of a value go to the disk (5 KB per read here). The Pebble designs read nothing
from disk because the benchmark machine's page cache held all their files, but were still
compacting during the reads.

## The index

Applied changes go to a hash table per partition, and a checkpoint ingests them as
one sorted table. The reason was the reference figure of 15 µs per pointer through
the memtable. **That guess was too high:** with a 64 MiB memtable and no compression,
`pebble-pointers` needs 6.5 to 8.1 µs with the log. The engine needs 9 µs with
reclamation, which was 2.7 µs in a cluster profile, so it saves little CPU. It stays
because the database is then always durable and at a known Raft index, which makes
snapshots, exports and reclamation simple, and because sessions are written once
per checkpoint instead of once per batch.

## Index larger than memory

`-replicas 1 -writes 16000000 -value-bytes 64 -overwrite-percent 0 -reads 160000`
builds a 1.3 GB index. No kernel memory limit was used: `-no-page-cache` drops the
files from the page cache every 50 ms. The write buffer is 24 MiB.

| Memory | Writes/s | Reads/s | Disk bytes per read |
|---|---|---|---|
| `-cache-mib 2048`, page cache (one run) | 410,000 | 69,000 | 3,100 |
| `-cache-mib 64 -no-page-cache` (two runs) | 352,000 and 390,000 | 22,000 and 26,000 | 23,000 to 24,000 |

Writes hardly notice, because they never look anything up. Reads fall to about a
third. Their bytes include compactions that were still running.

[The last section](#an-index-larger-than-memory) has a later run under a kernel limit. Its first attempt was killed for
lack of memory, because the workload's own tables took 16 bytes per write.

## What failed

A Pebble block property with each block's revision range was meant to let
incremental exports and listings skip unchanged blocks. Current table formats pass
no values to property collectors, so it cannot work unless the revision is in the
key. Exports now filter an index scan, and a large user who is being listed gets a
small change log in memory.

Full snapshots first left out tombstones, as full backups do, while the receiver took
over the sender's record of how far back deletions are known. A rebuilt replica then
omitted deletions from listings and incremental backups. The fault harness found it;
`TestRebuiltReplicaReportsDeletionsFromBeforeItsSnapshot` covers it.

## An index larger than memory

`experiments/pebblevalues -replicas 1 -writes 40000000 -value-bytes 64 -overwrite-percent 0 -reads 160000` runs one storage
engine without Raft or a gateway. It ran on that machine beside other work, with `GOMAXPROCS=4`, in a control group whose limit includes the
page cache, and with `GOMEMLIMIT` at three quarters of it. Reads are uniform, from 32 goroutines, while compactions still run.

| Memory limit; `-cache-mib` | Index files, with those awaiting deletion | Writes/s | Reads/s | Disk bytes per read |
|---|---|---|---|---|
| 256 MiB; 32 | 3.8 GB | 279,000 | 10,700 | 14,600 |
| 16 GiB; 128 | 5.7 GB | 348,000 | 19,600 | 3,700 |
