// Package volumes is the controller's replicated record of volumes and blob disks, and
// the planner that opens, seals, repairs and balances volumes. It tracks no chunks.
// Except for Leader it is deterministic and performs no I/O.
//
// # Repair and placement of volumes
//
// Replicas report a digest of their content, and the controller has those that differ compare their listings, page by
// page, and copy. A current replica is on a working disk and has matched the others, or copied from them, within the
// last 6 s and since it last found damage. status counts a volume with fewer than three as under-replicated. "node
// safe-to-stop" requires that each volume on the named nodes keeps two.
//
//   - Replicas go to different nodes, then to different hosts, and then to different zones, as far as the nodes
//     allow. Give the zones equal capacity. While one zone is down or full, uploads continue in the others, and their
//     volumes move later. If only one of three or more zones is left, uploads get 503.
//   - The nodes of a volume are its copyset. New volumes create copysets until each node is in 32, and then share
//     them. Moves prefer existing ones, and the smallest are dissolved while the mean exceeds 48. Several nodes that
//     fail together therefore rarely hold all replicas of any volume.
//   - The volumes of a lost disk are copied from their other members to many disks at once, those with one replica
//     left first. --max-moves-per-node bounds the moves to each disk.
//   - Repair leaves 10% of each disk to uploads, 20% if the copy would share a zone with another, and 2% for a volume
//     with one replica left. A copy is cancelled if the disk that it replaces returns.
//   - While at least three nodes and a tenth of all are down, volumes with two replicas wait 60 repair delays, which
//     is an hour by default. "node remove" ends the wait for that node's volumes.
//   - A move is cancelled after 30 s without progress, plus a second for each 4 MiB that it has to read back. For 10
//     minutes its destination is then a last resort, and status shows its last error.
//   - An unreachable node gets no volumes, and its open ones are paused, unless the other nodes could take no
//     uploads.
//   - A sealed volume moves when that brings two disks' utilizations closer and they differ by more than 4%. Repair
//     goes first.
//   - A scrub reads each disk in 14 days, or faster at 512 KiB/s, and at most once a day. It resumes after a restart.
//     A damaged chunk is copied again by itself, and its volume is verified at once. A damaged index is rebuilt from
//     its volume, and copies nothing.
//   - One scheduler for each device admits 4 MiB of chunk I/O at a time, so a log sync on the same device waits
//     behind little. While the device has foreground I/O, repair and the freeing of space each pause for as long as
//     they ran, and a scrub nine times as long. Repair overlaps up to eight operations between two pauses.
//   - The copy of a sealed volume holds up to 24 MiB in memory, divided by the number of the node's disks, and at
//     least 6 MiB.
//
// Each under-replicated volume counts as moving, as synchronizing, or under one of the four kinds of repair below.
//
// The status command shows these counts:
//
//   - unavailable: fewer than two members work. The remaining one still serves what it has. Bring the disks back.
//   - possibly incomplete: the volume was repaired before it was complete, while two members were dead or one was
//     dead and one unreachable. Its last chunks may be missing. Put either old disk back or reconnect its node, and
//     its chunks are merged. Otherwise restore or delete the objects that "damage list" names. The count ends some
//     minutes after the volume has every chunk that an object refers to.
//   - lost: every member was replaced or removed, or has lost the volume's files. Put any old disk or the files back;
//     the node needs no restart. Otherwise restore or delete the objects that "damage list" names. The count ends
//     once no object refers to the volume.
//   - Volume zones: volumes have several replicas in one zone. Bring the other zones back, or add space to them.
//   - Replica majority: volumes have a majority in one zone or on one host, which can alone acknowledge a chunk. This
//     counts even if no other zone has blob disks. Give three zones and hosts blob disks with space.
//   - Deferred repair: volumes wait for the end of a large outage. Bring the nodes back, or remove them.
//   - Blocked repair: no other node has space beyond the reserve for uploads. Add disks or nodes.
//   - Delayed repair: a disk is missing. The copy starts after the repair delay, if any replica works. Bring the disk
//     back, or wait.
//   - Queued repair: the disks already have their limit of moves. Wait, or raise --max-moves-per-node.
//   - Synchronizing: a replica on a working disk is loading, behind or damaged. Its disk shows the last error of a
//     copy. Wait, or remove the cause of that error.
//   - damaged copies: copies that failed a checksum. One that stays has no intact copy anywhere. Restore or delete
//     the object.
//
// After "key-service recover", the controller learns each volume from the disks that hold it, as sealed, and copies
// nothing that has three replicas. The others wait one repair delay for more disks to report. Volume IDs are random,
// so none is reused. After the repair delay, or 10 minutes if that is less, it reads which volumes the partitions
// refer to, and counts those as lost that no disk has reported. Until then status says that the count is partial. A
// volume that was relearned, or rebuilt from less than a majority, is not retired for being empty, since a disk that
// is away may hold chunks of it.
package volumes
