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
package driver
