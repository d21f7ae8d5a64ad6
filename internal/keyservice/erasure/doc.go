// Package erasure is the protocol that turns an erasure request into a receipt. It
// starts no goroutine and does not use the network: the clock, the state and the seal
// store are passed in, and package driver proposes the commands that it returns.
//
// Read it in the order of an erasure:
//
//  1. epochs.go: the leader removes the user from the key tree under a fresh root.
//  2. tracker.go: it logs the removal once the user is also fenced and revoked.
//  3. rounds.go: it opens a seal round, and closes it once a majority has cosigned.
//  4. member.go: each member replaces its seal key, destroys the old one and cosigns.
//
// Package state checks each command again when it applies it.
package erasure
