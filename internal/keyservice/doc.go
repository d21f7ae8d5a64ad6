// Package keyservice runs a key node: it connects the replicated state (package
// state) and the logic (package driver) to Raft, the disk, the network and the
// clock. docs/design/key-service.md describes the protocol.
//
// # Packages
//
// To audit the protocol, read erasure, then the commands that state applies, then driver.
//
//   - erasure: the protocol: epochs, when a removal is logged, seal rounds, and a member's steps.
//   - state: the replicated state. It checks each command again when it applies it.
//   - driver: when a node joins, reports, leads, opens and wipes the root, and answers a call. Its Term takes an
//     erasure from the request to the receipt.
//   - membership, leases: creation, replacement and confirmation of members; the gateways' and the leader's leases.
//   - schedule, events: the records of schedules and holds; the event log.
//   - lookup, accesskeys: creating, finding and listing users; access keys.
//   - pacing, pending: rate limits, and paging of unfinished erasures.
//   - archive, mirrors, database: the key archive; the choice of its mirrors, and their client; the state's storage.
//
// Except for the last three, these packages reach the clock, the network, Raft and other goroutines only through
// interfaces; the linter checks their imports and their use of time. This package implements those interfaces for a
// real node, and the simulation for a seeded one. The handlers of calls to the leader have no reference to the seal
// store.
//
// # Files
//
// The data directory contains:
//
//   - key-node.json: checksummed: the current replica, its incarnation, the members' addresses and the peers' log
//     positions.
//   - credentials: checksummed: the authority and the members that the node trusts.
//   - replica-*/log/: the Raft log, shared with the controller.
//   - replica-*/key-state/: a Pebble database: key tree, tombstones, receipt log, members, leases and access keys.
//   - replica-*/controller/: the controller's state.
//   - replica-*/incarnation-N: empty. Once a new replica has caught up, the node deletes the others of its
//     incarnation. One from before a recovery stays until you delete it.
//
// The database has no log of its own. Its writes collect in buffers of 96 MiB, each of which is stored atomically, and
// the Raft log is truncated only up to the last stored one. A node stops applying entries while over 192 MiB await
// storing.
//
// No file holds a usable key, and none needs a backup. internal/keyservice/state defines the records and commands; the
// first byte of each is its format version.
package keyservice
