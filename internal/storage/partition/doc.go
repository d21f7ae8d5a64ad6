// Package partition is the storage role's data path. It serves the RPCs of package
// storageclient, connects each replica to its Raft group and to the engine, and runs
// the background work that reclaims, scrubs and repairs. It sees only ciphertext.
//
// A write enters at handleWrite (write.go), is proposed to the group, and returns through
// replica.Apply (replica.go) to package state. A read enters at admitCall (handlers.go)
// and is answered by serveGet (get.go) or serveScan (read.go).
//
// Package maintenance schedules the background work, and package legacy amends the commits
// of gateways of the previous release.
package partition
