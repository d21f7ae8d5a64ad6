// Package controller keeps the cluster's membership and placement in a Raft group
// on the key nodes. Its leader records the disks' watermarks, repairs and
// balances partitions, and runs backup jobs. It is off the path of reads and writes.
//
// # Placement
//
// Partitions are placed once the number of storage nodes given to `init` is up. Each has three replicas, or one per
// node in a smaller cluster. The rules below apply within the set of nodes that hold partitions.
//
//  1. Replicas go to different hosts, and then to different zones, as far as the nodes allow. This outranks balance:
//     with three zones, each holds a full copy, so give the zones equal capacity.
//  2. If the nodes divide into threes that obey rule 1, each is in one such copyset and has two peers. Partitions then
//     move between copysets, one replica at a time, and a spare or new node takes over a lost one's copyset.
//     Otherwise, and with two zones or a full disk, single replicas move, preferably between nodes that are peers
//     already. They return to copysets once those are possible.
//  3. A replica moves when two nodes differ by more than an eighth of the mean in bytes and load (two copysets: 9%),
//     where bytes count double. Differences in size within the growth of about the last five minutes are ignored. Only
//     the part of a partition's load that is more than 30% from what its size predicts counts as a difference. Leaders
//     are balanced by load. Disk sizes are not weighted. A disk that would have under 5% free takes a replica only if
//     no other node can, and hands on the rebuilds that it has not finished. Under 2% or 512 MiB free, its replicas
//     move one at a time to nodes with space.
//
// A move adds a learner, promotes it once it has caught up, and removes the old voter. The old replica is deleted only
// after the partition's leader has confirmed the new membership with a majority. For a move that takes longer than 10
// s, `shredstore status` says what it waits for (`slow_moves` with `--json`).
//
// If the controller cannot dial a node that sends heartbeats, or the node reports stale replicas or holds only blobs,
// up to three other storage nodes dial it. Once two of them fail twice, 10 s apart, the node is unreachable: it keeps
// its replicas but gets no new one, and the moves to it are cancelled or go elsewhere. A drain also cancels the moves
// to its node. A node that reaches no other storage node stays `draining` after its replicas have moved, because it
// cannot compare its chunks with theirs. Repair its links, or stop it once `safe-to-stop` agrees and remove it.
//
// # Stopping and removing nodes
//
// Every key and storage node writes, syncs and reads back the file `disk-probe` in its data directory once a second. A
// node whose probe fails, or hangs for 5 seconds, is down, and `status` gives the reason. A full disk passes. If the
// data directory is deleted or unmounted, a key node exits, and a storage node closes its store and stays down until
// the directory is back or the node is restarted. Until then both write only to the directory that they started on,
// through its open descriptor, so their logs name its files as `/proc/self/fd/N/...`.
//
// `safe-to-stop` counts only nodes that are heard from, and whose disk completes a write, after the command starts. It
// exits with 1 unless each affected partition keeps a majority of caught-up voters, each affected volume two current
// replicas, the key service keeps a majority of voters and of root shares, the controller a majority of caught-up
// voters, and one gateway that passes `/readyz` stays up. The controller calls each storage node, which calls its
// peers and writes to each blob disk. A majority counts only if one of its nodes reaches the others in both
// directions, and a blob disk only if that write completes and every ready gateway reaches its node. A replica that
// does not run, knows no leader, or is
// unreachable or behind for its leader for 1.5 s counts neither here nor in `status`. `status` also names the blob
// disks of a node that sends heartbeats, but fails two successive dials from the controller, 10 s apart. A key node
// does not count while it trails the leader or loads its keys after a restart; `status` lists it as catching up, and
// does not count its share. For storage nodes it also exits with 1 while any volume is lost, if a partition's majority
// would need a node with less than 512 MiB free, or if the remaining blob disks could take no uploads. It reserves
// nothing, so name in one command all the nodes that you will stop together.
//
// A removed name can never be used again. Other nodes close its connections, and it gets no new certificate. Its join
// token still admits other names until you revoke it. Without `--force`, removal is refused if the node is up and
// holds replicas, or if a partition or volume would lack a healthy majority. A node is also neither drained nor
// removable while it keeps a returned replica, a retired store, or chunks that a rebuilt volume may lack. A gateway is
// removed only through another gateway.
//
// # Old, empty and corrupt disks
//
// A data directory holds one directory per store, named `store-SEQUENCE-ID-CLUSTER-NODE`; the highest sequence is
// current. A node refuses a data directory of another cluster or node name, except that of a removed storage node. It
// retires the stores in that one, so they can become returned replicas.
//
// Heartbeats carry the store's boot count and durable log sequence, which the controller logs once a second. A
// starting node runs no replica until the controller has compared its store with that record.
//
//   - At or past its watermark: The replicas resume.
//   - Empty: Each of the node's replicas is replaced by a learner with a new replica ID.
//   - Behind its watermark, or corrupt: The node retires it, and continues with a new, empty store.
//   - An earlier store of this node, intact: Its replicas resume where they have not been replaced yet. The others
//     become returned replicas if their partition is lost or was restored. Starting on the wrong mount therefore loses
//     nothing.
//   - Failing with I/O errors: The node closes the store and tries to reopen it, backing off to every 10 s. It retires
//     an unreadable store after 10 s if every partition has a majority without it, and otherwise after an hour.
//   - On a full disk: As for I/O errors. Once all of its replicas have been rebuilt elsewhere, the node deletes its
//     stores and returns empty. With only three nodes, free or add space.
//
// A node deletes a copy only on the controller's verdict:
//
//   - A replica goes once a majority of its partition's voters has answered with logs that reach its last entry. A
//     voter that the controller cannot dial is asked, and answers, through its heartbeats.
//   - A retired store goes once every partition has replaced its replica or, with under 10% or 1 GiB of the disk free,
//     has added the new learner. Every partition of the cluster must also have a healthy majority and no missing
//     replicas. After a restore or a recovery, `partition returned discard --missing` thus gives up the stores that
//     stay unreadable.
//
// While a partition needs a retired store, the node opens it again after each start, and whenever its files have
// changed. That restarts the node's replicas. An intact store then resumes or, after a restore, yields returned
// replicas. One that failed while its replicas ran has the file `disabled`, and never resumes.
//
// A rollback of the last second or two can escape the watermark, and counts as one of the failures that a majority
// tolerates. A process is refused if a running storage node has its name. If that node is unreachable at the time, the
// new process replaces it, and the old one exits when it returns.
//
// # Recovery from a surviving replica
//
// The controller chooses the replica with the newest log. That replica applies its whole log, including entries that
// it did not know to be committed, and becomes the first voter of a new incarnation. The partition serves again once
// it has three replicas, the fences of all erased users and the current holds, and the key archive has recorded the
// recovery. While the archive cannot be written, the command waits and says so, also when it is repeated. The
// partition itself records that it waits for those, so `key-service recover` does not open it early.
//
//   - Writes that only the two lost replicas had are gone. A survivor that was caught up lacks at most the last
//     moments; one that was down lacks everything since.
//   - The new log starts 2³² entries after the old one, so no revision, retry or cached listing of the lost entries
//     matches a new one. The next backup copies all of the partition's records.
//   - The old replicas have IDs that the new group does not know. A node that returns with one keeps it as a returned
//     replica.
//   - The survivor may refer to chunks that the lost replicas had replaced and deleted, or that only their nodes held.
//     It scrubs at once and raises the alert for damaged records; `shredstore damage list` names the objects, and a
//     backup restores them.
//
// `backup restore` refuses to replace a partition of which a replica may hold data, unless `--discard-minority` is
// given. `node remove --force` refuses a running node that holds a partition's last replica.
//
// # After a recovery of the key service
//
// The controller's state is lost with the key nodes' data directories. Storage nodes then register the replicas on
// their disks with their ranges and run them, and the controller adopts the membership that each partition's elected
// leader reports. The controller never creates an empty partition by itself.
//
// A restored or recovered partition serves only once the key archive has its incarnation. So the archive decides which
// replicas run:
//
//   - Of the archived incarnation: It runs.
//   - From before a restore or `partition recover`: It does not run. Its partition gets 503 until the current replicas
//     start or a backup is restored, and it then becomes a returned replica.
//   - Of a restore or recovery that still waited for the archive: It has served nobody, and continues unless the
//     earlier replicas start first. After a second `key-service recover` it needs `partition adopt`.
//   - Any, if the archive is of release 0.4.0 or earlier, or was recovered with `--allow-gap`, `--allow-rollback`, or
//     from a single mirror without the repository: The archive may lack a restore or recovery, so the replica needs
//     `partition adopt`. `status` says so.
//
// Before `shredstore partition adopt`, start every storage node on the data directory that it used last. The command
// lists the nodes, asks for confirmation, and starts the latest incarnation that they hold of each range. It cannot
// know of a later one that only absent disks hold, nor order the incarnations that release 0.3.0 or earlier created. A
// restore refuses to replace replicas that the command could start, unless `--discard-minority` is given.
//
// The policy, the removed nodes and the list of damaged backup files come from the key archive. An archive from before
// release 0.4.0 lacks them. The recovered controller then waits until it can read `controller/` in the backup
// repository that was given to `init`, which `recover` checks. Without `policy.json` there it uses the default policy,
// and no backup expires until you set `--backup-retention` again. Watermarks, drains, maintenance windows and the last
// backup that `status` shows are not recovered. Neither is a running restore. Its partitions serve only the users that
// are done, until you run it again.
//
// New partitions get IDs from the next million, so that none repeats the ID of a lost one. New replicas likewise get
// IDs that no earlier controller issued. The key archive also names the storage nodes. `status` shows one that has not
// run since the recovery as down, and if it is lost, `node remove --force NAME` removes it. It cannot be drained until
// it runs. A node that the archive lacks too is shown as `unknown-ID` if a partition lists it, and is removed by its
// real name. If nothing lists it, as when it held only blobs, add `--unlisted`.
package controller
