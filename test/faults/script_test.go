package faults

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harbornote/shredstore/test/faults/history"
	"github.com/harbornote/shredstore/test/faults/workload"
	"github.com/harbornote/shredstore/test/harness"
)

const (
	erasedUserID = "halina"
	objectName   = "scenario/object"
	noteBytes    = 1 << 10
)

// startRunWithoutFences disables the second barrier, which would hide a failure of
// leases and revocations.
func startRunWithoutFences(t *testing.T) *run {
	return startRun(t, 3, instrumentNode(t, "ignore-fences"))
}

func (r *run) repeatUntilStatus(expected history.Status, send func() history.Reply) {
	r.t.Helper()
	harness.WaitUntil(r.t, "a reply has status "+string(expected), func() error {
		if reply := send(); reply.Status != expected {
			return fmt.Errorf("reply = %+v", reply)
		}
		return nil
	})
}

func putObject(client *workload.Client, userID string, sizeBytes int) history.Reply {
	return client.Put(history.Request{User: userID, Name: objectName}, workload.Content{Seed: rand.Uint64(), Size: sizeBytes})
}

func getObject(client *workload.Client, userID string) history.Reply {
	return client.Get(history.Request{User: userID, Name: objectName})
}

func listObjects(client *workload.Client, userID string) history.Reply {
	return client.List(history.Request{User: userID, Name: "scenario/"})
}

// createUser leaves the user's key and listing in the caches of client's gateway.
func (r *run) createUser(client *workload.Client, userID string, objectBytes int) {
	r.repeatUntilStatus(history.OK, func() history.Reply { return client.CreateBucket(userID) })
	r.repeatUntilStatus(history.OK, func() history.Reply { return putObject(client, userID, objectBytes) })
	r.repeatUntilStatus(history.OK, func() history.Reply { return listObjects(client, userID) })
}

// eraseUsers returns once gateway-2 has delivered every receipt.
func (r *run) eraseUsers(userIDs ...string) {
	for _, userID := range userIDs {
		r.repeatUntilStatus(history.OK, func() history.Reply { return r.Clients[1].RequestErasure(userID) })
	}
	for _, userID := range userIDs {
		harness.WaitUntil(r.t, "the receipt is issued", func() error {
			if reply := r.Clients[1].GetErasure(userID); reply.Receipt == "" {
				return fmt.Errorf("reply = %+v", reply)
			}
			return nil
		})
	}
}

// probeErasedUser sends requests until each gets 410. The checker judges every reply.
func (r *run) probeErasedUser(userID string) {
	r.t.Helper()
	for _, client := range r.Clients {
		r.repeatUntilStatus(history.Erased, func() history.Reply { return getObject(client, userID) })
		r.repeatUntilStatus(history.Erased, func() history.Reply { return listObjects(client, userID) })
		r.repeatUntilStatus(history.Erased, func() history.Reply { return putObject(client, userID, noteBytes) })
	}
}
