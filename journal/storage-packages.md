# The packages of storage and replication

## Problem

`partition` had 5,985 lines, `engine` 7,241 and `multiraft` 6,028, without tests. Only convention kept a clock out of the state machine, or a
goroutine out of the Raft logic, and any function of the engine could reach into a pack.

## Boundaries

A script listed, for each proposed set of files, the identifiers that it needs from the rest of its package. A set moved if that list was empty, or could be
made empty by moving a few declarations. Fields count as identifiers.

| Proposal | Needs | Choice |
|---|---|---|
| `partition/state` | 8 functions, all part of applying | Moved, with those functions. An import allowlist excludes `time`, `os` and the network. |
| `partition/maintenance`: scrub | 24 | Moved. It takes a configuration and one callback, which verifies a page. |
| `partition/maintenance`: deletion, repair | 19 and 21 | Only the queues moved. The rest proposes to the group and calls peers, and reads repair what they find damaged. |
| `partition/recovery` | 40 | Not split. It stops, rebases and starts replicas under the server's `lifecycleMutex`, so its interface would be most of the server. |
| `partition/legacy` | 14 | The amendments moved. `legacy_expiry.go` connects them to the write path, and is deleted with them. |
| Chunk files in `partition/legacy` | 34 | Not moved: they use the replica's peers, fetcher and budget. They also outlive `legacy`, because old data must open. |
| `multiraft/raftlog` | 45 | Moved, with the codecs of entries and memberships. |
| `multiraft/core` | The log, the messages and the state machine's interfaces | Moved. The interfaces became `statemachine`, because the tests of `core` and of the root share one state machine, which cannot import `core`. |
| `multiraft/snapshot` | The group's worker, context and pacer | Not split. A transfer is 340 lines that alternate between the network and tasks on the worker. Its protocol steps are in `core`. |
| `engine/values` | 46 | Moved, once it read payloads by pointer instead of by index item. |
| `engine/gc` | 152 | Divided instead. Marking reads Pebble snapshots, views and buffers, so it stays with the index. References, the policy and compaction need the inside of a pack, so they are in `values`, which exports no pack. |
| `engine/legacy` | 37 for chunk files, 38 for migrations | Chunk files moved as `chunkfiles`. The migrations rewrite index keys, so they stay. `fileio` holds what all three packages write with. |

`partition/offline` needed nothing, and was not proposed. `multiraft` aliases the types of its API, so a caller that only runs a group imports one package.
The weakest boundary is `raftlog.Log`: `core` reads and writes its fields directly, because both belong to one worker.

## Result

| Package | Lines | Package | Lines | Package | Lines |
|---|---|---|---|---|---|
| `partition` | 4,321 | `engine` | 5,201 | `multiraft` | 2,411 |
| `state` | 1,159 | `values` | 1,657 | `core` | 2,898 |
| `maintenance` | 382 | `chunkfiles` | 512 | `raftlog` | 771 |
| `legacy` | 193 | `fileio` | 166 | `statemachine` | 147 |
| `offline` | 104 | | | | |

The sum grew from 19,254 to 19,922 lines, by imports, comments on exported names and three configurations.

No interface or closure was added to a write or a read. `ReadRecords`, which serves snapshots, backups and scrubs, allocates one more slice for each page.
In three alternating runs of 50,000 operations on a loaded machine, `BenchmarkNoteWrites` made 2, 3 and 3 allocations for each write before, and 3, 3 and 3 after.
`BenchmarkNoteReads` made 4 in every run. Time was not measured.
