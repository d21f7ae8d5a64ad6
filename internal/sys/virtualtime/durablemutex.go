//go:build durablemutex

package virtualtime

import (
	"slices"
	_ "unsafe" // for go:linkname
)

// testing/synctest stops virtual time while a goroutine waits for a mutex. The holder of the mutex
// may be waiting for a simulated sync or message, so the run would hang. This file adds mutexes to
// the runtime's table of durable waits, which needs -ldflags=-checklinkname=0. That is sound
// because a child process runs one bubble, and no other test.

// waitReasonCount is at most the length of the runtime's tables.
const waitReasonCount = 32

//go:linkname waitReasonStrings runtime.waitReasonStrings
var waitReasonStrings [waitReasonCount]string

//go:linkname isIdleInSynctest runtime.isIdleInSynctest
var isIdleInSynctest [waitReasonCount]bool

func init() {
	hasDurableMutexes = true
	if !IsChild() {
		return
	}
	for _, reason := range []string{"sync.Mutex.Lock", "sync.RWMutex.RLock", "sync.RWMutex.Lock"} {
		index := slices.Index(waitReasonStrings[:], reason)
		if index < 0 {
			panic("this Go release has no wait reason " + reason)
		}
		isIdleInSynctest[index] = true
	}
}
