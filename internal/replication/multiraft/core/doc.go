// Package core is the protocol logic of one Raft replica: etcd/raft plus elections, recovery,
// membership changes and log truncation. It is deterministic. It has no goroutine, lock or timer, and
// reaches the outside only through Environment, raftlog.Store and the state machine. Lint enforces
// this, and the tests run it in a seeded simulation. Package multiraft drives it in production.
//
// # Entries that the leader has not synced
//
// A partition's leader applies a committed entry without waiting for its own log (statemachine.EarlyApplier). It tells
// etcd/raft that the entry is stable once it is appended. These rules keep that safe:
//
//  1. The leader's own acknowledgment, like every vote and response to an append, still waits for the sync. So a
//     committed entry is durable on a majority, and a leader that crashes is a voter that lags.
//  2. The log serves unsynced records from memory, also after a failed write.
//  3. The state machine waits for the log before it makes anything durable, and fails if the log has failed. Its durable
//     index is therefore never outside the log, and no durable value has an unsynced location.
//  4. Membership changes and splits wait for their sync, and so do the entries after them. No entry is applied before
//     the replica's start is synced, so the next start knows that it follows a crash.
//
// # Restarts and old disks
//
// Raft assumes that a disk never goes back in time. Three checks enforce that.
//
//   - Watermark: the log's position (boot count, batch sequence) is behind what other nodes recorded. The node starts
//     no group from this disk.
//   - Heartbeat: the leader names an acknowledged entry that the log lacks. The host fails with ErrRolledBack.
//   - Comparison: a peer has a longer log or a later commit index. The replica withholds its vote from shorter logs.
//
// After either of the first two, or ErrCorrupt, the node rejoins under a new generation; see
// docs/operations/membership.md.
//
// # The invariant of a restart
//
// A restarted replica counts toward a majority, for a commit, a read or a vote, only if the leader or candidate has
// every entry that was committed with the help of the replica's earlier starts, and those voted in no later term. The
// evidence is what peers and observers say after the start, never the replica's own disk or one leader's word. The
// timeouts below are the only exception.
//
// Replica.isLogVerified is the predicate. Until it holds, the replica takes entries and snapshots but acknowledges
// only committed ones, confirms no read, accepts no transfer, and votes only as canVoteFor allows. It becomes true in
// one of two ways:
//
//   - The reports are conclusive: every majority that includes the replica has another member that has reported, and
//     none named a later term than the leader's. The replica must also have a heartbeat whose acknowledged entry its
//     log holds, and have applied that heartbeat's commit index. With all voters up, this takes one round trip.
//   - The leader was elected after the start: in a term in which the replica voted, or to which it skipped, or later.
//     If the reports stay inconclusive, the replica deposes its leader once it could vote, which it delays for 2 s
//     for a voter that may still run.
//
// A message counts only if its Stamp shows that the sender's latest start sent it to the recipient's latest start.
// TestEveryScheduleWithOneFaultyDiskKeepsCommittedEntries checks the invariant for all schedules of a small model.
//
// # Votes during recovery
//
// Every replica starts in recovery and stays there until it has verified its log and caught up with a leader. Before
// it votes, it waits for conclusive reports, or for 500 ms, so a bare majority resumes after
// a full outage. After a crash, a partition's replica waits up to 30 s for a voter that is silent (paused, cut off or
// booting), unless that voter's host refuses connections or a leader has sent a heartbeat. It then votes only for a
// candidate that has every entry that any peer reported as committed. For 5 s it also requires the longest log among
// the reachable peers. The same rules apply to its vote for itself, also in a leadership transfer.
//
// An unreadable last batch may be a torn write, or damage to entries that were acknowledged. Until it has caught up,
// each replica of that log votes only for the longest log among the voters, and only once the voters that it has not
// heard from cannot have committed an entry with it. With three voters, it needs both others. It stops waiting after
// 10 minutes without a leader, or once the missing storage node has started with an empty disk. It does not wait for a
// node that its host had marked as absent before that batch, which takes 2 s of unreachability.
//
// Gateways observe what a partition has committed. From cluster version 6, so do key nodes for their fences and holds,
// except that a replica waits only 1 s for them, and that they refuse no partition.
//
//  1. Each reply to a gateway names the leader's last applied entry. The gateway keeps the latest one of each
//     partition in memory.
//  2. A recovering replica that lacks a voter's report, or knows of a longer log, asks every registered gateway, with
//     one call for all replicas of its node. It waits up to 30 s for an answer, 1 s for a gateway that is down, and
//     not at all for one whose host refuses connections. It asks again after its wait for a silent voter, which may have
//     committed meanwhile, and then trusts an answer for 2 s or until that voter stops.
//  3. It then votes for no log that ends before an observed entry, for as long as another voter may have that entry.
//     Requests get 503 until that voter's node returns, or "node remove --force" gives it up. A majority with intact
//     disks has every observed entry, and so resumes.
//  4. At the first reply of a partition, a gateway asks that node for the splits which created it, and observes them
//     for the parents. They are part of the partition's replicated state, so every replica knows them. At the first
//     reply of each new term, a gateway has the leader confirm that its log has the observed entry. If it does not,
//     the gateway logs an error, and answers 503 for that partition's users until it restarts or the partition is
//     restored or recovered.
//
// A key node's replica asks the key archive instead, and its controller's replica waits until that one has caught up.
//
// A rollback escapes every check only if no node recorded the lost position, and every other copy and every observer
// of the lost entries is unreachable or has restarted. An observer that has restarted answers too, so
// the wait after an unreadable last batch applies even if all answer. After an escape, the group
// continues without those entries, and a replica that had committed them is diverged. Each response to the leader
// names the follower's last committed entry, so the leader counts such a replica toward no majority. A restarted
// replica raises its term to the Unix time in milliseconds before it votes without conclusive reports, so a lost
// vote cannot give a term two leaders. It does the same before it votes for a shorter log than a voter has reported, and
// before it campaigns in a partition whose voters have all restarted. So only a term that follows such a skip can lack
// committed entries, and no term repeats. A storage node keeps a diverged replica as a returned replica and takes a
// snapshot; a key node rejoins.
//
// # Absent voters
//
// A host marks a node as absent with a file that names the sequence S of a synced batch. These rules make the marker
// a proof that no lost batch holds a record which a message of that node has caused:
//
//  1. Every message that the host has delivered from the node was processed, and its records were synced, up to S.
//  2. The host delivers no further message of the node until it has durably removed the marker.
//  3. A start accepts the marker only if its replay has read every batch up to S intact, and found no gap. It removes
//     any other marker before it writes a batch.
//  4. No marker is created while a replica may lack entries from an earlier start. A partition's replica may after any crash.
//
// An entry in a lost batch therefore came from another leader, or this replica led and counted only other followers.
// Either way a voter other than the absent one has it, and the replica still waits for all of those. The exception is a
// partition's leader that has applied the entry, and lost it in a crash. A replica reports that it may be such a leader
// unless its own markers rule that out, and its peers then ignore theirs. A disk that goes
// back in time together with its marker is a rollback, to which the checks above apply unchanged.
//
// # Gaps in the log
//
// A storage node's replay skips unreadable batches. Before each replica starts, it truncates its log past the gap if
// its state machine has flushed those entries. Otherwise it fetches them from the stored logs of its peers, which need
// not run (raftlog/repair.go). If none has them, it waits for a snapshot from a peer whose log is not behind its own.
// It then votes as after an unreadable last batch. If no entry of its group follows the gap, that wait has no timeout,
// and only "node remove --force" gives up a voter. The host fails with ErrCorrupt if the gap held a group's only state
// record, if every peer has answered for 30 s without help, and below cluster version 6. A key node rejoins instead.
//
// # Groups that start from existing data
//
// The child of a split, a partition that a restore re-creates and a recovered partition start with an empty log whose
// base is their state machine's index (GroupConfig.Origin). The state is durable before the log is created. A child
// that starts for the first time compares logs with a majority only. One that is created during its parent's recovery
// does not repeat the parent's wait for a silent voter. A re-created log starts at 65,536 times the Unix time, and a
// recovered one 2^32 entries after its survivor, so neither reuses an index or a revision.
//
// A partition's voter that missed the split, or whose rollback undid it, has neither log nor state. It waits for a
// snapshot, and votes after the same checks, with the replicas of the map in place of the voters. An empty replica of a key node's group never votes.
//
// # Membership changes
//
// Group.SetTarget names the desired voters and learners. The leader moves there one change at a time:
//
//  1. Remove learners that are not in the target, and add missing replicas as learners.
//  2. Promote a learner once it is caught up and its state machine's PromotionGate agrees. If an older generation of
//     the same node is a voter, remove that first.
//  3. Remove surplus voters, unreachable ones first, and only while a majority of the remaining voters is caught up
//     and passes its gate. The leader hands over before its own removal.
//
// A partition's move does not depend on the leader's agent, which may be blocked on a hung disk or cut off from the
// controller. Every 5 s of a move, each follower asks to take over (Group.RequestTakeover). The leader hands over
// unless its agent has set a target in the last 5 s. If it does not answer for 3 s, the followers elect another. A
// slow leader hands over despite its target, which restarts a snapshot.
//
// A removed replica may be deleted once a majority of the voters has synced the commit of its removal
// (Status.IsMembershipDurable). It leaves a small record with its term, vote and last log position. If it joins again,
// it never votes for a log behind that position.
//
// # Truncation and snapshots
//
// A segment's age decides what happens to its entries:
//
//   - Within the newest sixteenth of MaxRetainedBytes: kept.
//   - Within MaxRetainedBytes: the state machine is asked to flush. Entries are kept only for a member that lacks
//     them.
//   - Older: truncated. A member that lacks them gets a snapshot. Uncommitted entries are copied to the active
//     segment. A leading key node spares the entries that the recipient of a snapshot still needs, up to the size of
//     that snapshot.
//
// Idle and removed groups rewrite their state record, so they retain no old segment. A segment that no group needs is
// retired: restarts no longer read it. A storage node keeps it as the store for its values until the engine frees it;
// a key node frees it at once. Freed files are recycled: up to four, or on a storage node that writes more than 8
// MiB/s, as many as the log will fill until the next reclamation pass has ended: at least 384 MiB, and at most 20 s of
// writes. A log that grows by 16 MiB/s or more loads each new file into the page cache ahead of its appends.
//
// A lagging follower is served by background reads of 4 MiB, so it does not delay the group's writes.
//
// Snapshots stream over the bulk lane in chunks of 1 MiB. A host sends at most four at a time, paced by the disks'
// schedulers and the catch-up rate, and retries a chunk for at least 5 s. While a partition cannot commit without a
// lagging voter, the sender reads its snapshot as foreground I/O, and flags each chunk so that the recipient does too. The
// offer of a partition's snapshot names its range and its splits: the recipient first applies the splits that its log
// holds, and refuses while another of its node's replicas holds a part of the range. The recipient reports its applied
// index, so a state machine may send only later changes. Before the first chunk the recipient durably marks its state
// machine invalid, so a restore need not be atomic; after an interruption it asks for a full snapshot.
package core
