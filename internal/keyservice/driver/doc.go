// Package driver is the control flow of a key node: when it joins, reports, leads,
// opens and wipes the root, proposes, and answers a call. It performs no I/O, starts no
// goroutine and reads no clock except through the interfaces in ports.go, so package
// keyservice and the simulation run the same code.
//
// A Node holds the seal store and runs the member's side. A Replica runs a Term for each
// period of leadership. Neither a Replica nor a Term can reach the seal store.
//
// An erasure passes through these files of a Term:
//
//  1. erasures.go builds the request, and admission.go proposes it once the backlog allows.
//  2. schedules.go starts it later if it has a due time, unless holds.go or schedulechanges.go intervene.
//  3. sequencing.go removes the key from the tree, while gateways.go revokes the cached copies.
//  4. receipts.go fences the user, logs the removal, and runs the seal round.
//
// The simulation switches between tasks only in Scheduler.Wait, so this package blocks
// nowhere else, and holds no mutex while it waits.
//
// # The root and the leader lease
//
// Only the leader holds the root. After an election it collects shares; a member gives only its share of the latest
// epoch, and only to the leader that it follows. The leader wipes all keys when it steps down.
//
// The leader releases keys under a leader lease of 400 ms, which a majority renews every 50 ms while lookups arrive,
// so a lookup waits for neither another key node nor an epoch. A new leader waits 420 ms before it acknowledges an
// erasure. Receipts do not depend on that clock, because gateways check each key against the revocations. For other
// reads, and before it reports a user as unknown, the leader confirms its leadership with a majority. A restarted
// member counts for neither the lease nor a confirmation until it has applied what the leader had committed at its
// return.
//
// A leader resigns for 5 minutes if it has been cut off for 7 s from a partition or the key archive that another key
// node reaches, or after 1 s of errors from the archive. An outage that all key nodes share causes no election. A
// leader that is slow, or that a gateway cannot reach, hands over within 2 s. In the second case it also hands over to
// a node that has resigned.
//
// Each key node also keeps the wrapped user keys in memory, at 96 bytes a user: by default in up to half of the memory
// of the machine or control group (--wrapped-key-cache-users). After a restart the node serves at once and loads them
// in the background; a key that is not in memory is read from disk, more slowly. Until then it campaigns only if no
// other node has been elected within a second. The tree's nodes take up to 340 MB more on every key node, and their
// unwrapped keys up to 270 MB on the leader. Each further level multiplies both by the fan-out.
//
// # Steps and limits of an erasure
//
// Each step commits the following:
//
//  1. Request: a tombstone and a request entry in the receipt log. The request is acknowledged, and key lookups fail.
//  2. Remove: an epoch without the user, in which every key on the user's path is fresh. Meanwhile status says that
//     it waits for the epoch that removes the key.
//  3. Revoke, beside step 2: a fence in the user's partition. Every registered gateway confirms that it dropped the
//     key, or a lease passes. Meanwhile status says that it waits for the fence in partition N, or for a
//     gateway's confirmation.
//  4. Log: the removal entry in the receipt log. Meanwhile status says that it waits for the next seal round.
//  5. Seal round: a checkpoint of the log. Each member generates and publishes a seal key, waits until an epoch under
//     that key is committed and archived, checks its share, destroys its older key, and cosigns. Meanwhile status
//     says that it waits for the key archive, or for the cosignatures of NAMES.
//  6. Receipt: the end of the round, once a majority has cosigned. The receipt never changes afterwards.
//
// One epoch and one round serve any number of erasures, in request order, and a new leader resumes each step from
// committed state. A partition without a majority delays only its own users.
//
// Requests are accepted in order of arrival, while fewer than 4,096 erasures await their epoch and at most 65,536 then
// do. Up to 1,024 requests for one user may pass that limit at a time. Concurrent requests for up to 8 users share a
// command if they have the same access key and client address. A request that waits for 5 s gets 503 SlowDown and
// changes nothing. Once accepted, an erasure waits for the removals before it. Erasures that wait for a fence, a
// gateway or a seal round do not count, and beyond about 500,000 the leader leaves them on disk.
//
// A gateway that is killed or cut off delays receipts until its lease ends. One that stops cleanly does not, nor does
// one that restarts on the same address without a reboot.
//
// Twelve hours after a request, the waits for its fence and for the key archive's repository end once the current
// leader has tried for 30 s, and it logs a warning. It keeps trying the fence. Seal rounds then wait for the archive's
// mirrors instead, until the request is 20 hours old and the leader has tried for 2 minutes. A copy that was passed
// over does not open until it has caught up.
//
// These rates and limits apply:
//
//   - Removals per epoch: those of 100 ms, up to about 256 KiB of log, or 512 KiB while 2,048 or more removals wait.
//     512 KiB hold 200 removals among 40 million users.
//   - Creations: those of 10 ms share a command, unless an epoch or 256 users come first. Each command is archived at
//     once; other awaited commands wait up to 30 ms for a file to share.
//   - In flight: 2 to 6 epochs, as the round trip needs, and at most 8 creations, each built on all that precede it.
//     What depends on a rejected one is rejected too, and built again. A creation waits only for an earlier one of
//     the same user or of a node on its path.
//   - Pacing of epochs: while lookups arrive and round trips to all followers stay above twice their baseline plus 10
//     ms, the removal rate falls, to no less than 1,000/s. The baseline is their recent minimum, or their mean at
//     that lowest rate if it is longer. Epochs are then evenly spaced, and their limit shrinks to as few as 64
//     removals (journal/leader-uplink.md).
//   - Time between seal rounds: set by the seal stores' type, or by --round-interval, at most 4 hours.
//   - Wait for the cosignatures beyond a majority: 200 ms, and only for reachable members.
//   - Gateway lease: 30 s by default; the leader waits 5% longer, which allows for clock rates that far apart.
//   - Log kept for a member that is down: 512 MiB (--retained-log-bytes); after that it gets a snapshot, which
//     replaces its database and needs no room beside it.
//   - Log kept for a member that gets a snapshot: the leader keeps up to the snapshot's size more, until that member
//     has caught up.
//   - Concurrent calls: at most 4,096 that request erasures, 32,768 that wait for receipts, and as many that wait for
//     states only.
//   - A cluster has at most 1,000 access keys and 4,096 registered gateways.
//   - Erasure quota day: starts at midnight UTC.
package driver
