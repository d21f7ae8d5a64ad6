package storageclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
	"github.com/harbornote/shredstore/internal/replication/transport/transporttest"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// The tests of package storage run this client against real replicas.

// newScriptedClient returns a client whose only storage node answers writes with
// answer.
func newScriptedClient(t *testing.T, answer func(storageapi.BatchHeader) (storageapi.Status, error)) *Client {
	network := transporttest.NewNetwork(t)
	node := network.AddEndpoint("storage", wire.RoleStorage)
	node.Handle(storageapi.MethodWrite, wire.AllRoles, func(_ context.Context, _ transport.Peer, batch []byte) ([]byte, error) {
		var decoder storageapi.BatchDecoder
		decoder.Reset(batch)
		status, err := answer(decoder.Header)
		return []byte{1, 1, byte(status)}, err // The index and the time precede the status.
	})
	assignment := placement.Assignment{Target: []wire.ReplicaID{wire.NewReplicaID(node.ID(), 1)}}
	return New(network.AddEndpoint("gateway", wire.RoleGateway), placement.NewStaticWatcher(1, assignment))
}

func TestErrorSaysNothingChangedOnlyWhenThatIsKnown(t *testing.T) {
	type attempt struct {
		expectedSequence uint64
		status           storageapi.Status
		err              error
	}
	for name, test := range map[string]struct {
		attempts []attempt
		expected error
	}{
		"overload":                      {[]attempt{{1, 0, wire.ErrNotLeader}, {1, 0, wire.ErrOverloaded}}, wire.ErrOverloaded},
		"overload after a lost reply":   {[]attempt{{1, 0, wire.ErrUnavailable}, {1, 0, wire.ErrOverloaded}, {1, storageapi.StatusOK, nil}}, nil},
		"session expiry":                {[]attempt{{1, storageapi.StatusSessionExpired, nil}, {2, storageapi.StatusOK, nil}}, nil},
		"session expiry and lost reply": {[]attempt{{1, 0, wire.ErrUnavailable}, {1, storageapi.StatusSessionExpired, nil}}, wire.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				remaining := make(chan attempt, len(test.attempts))
				for _, next := range test.attempts {
					remaining <- next
				}
				close(remaining)
				client := newScriptedClient(t, func(header storageapi.BatchHeader) (storageapi.Status, error) {
					next := <-remaining
					if header.Sequence != next.expectedSequence {
						t.Errorf("sequence = %d, expected %d", header.Sequence, next.expectedSequence)
					}
					return next.status, next.err
				})
				if _, err := client.Commit(t.Context(), &storageapi.Commit{}); !errors.Is(err, test.expected) || len(remaining) > 0 {
					t.Fatalf("error = %v with %d attempts left, expected %v", err, len(remaining), test.expected)
				}
			})
		})
	}
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		client := newScriptedClient(t, func(storageapi.BatchHeader) (storageapi.Status, error) {
			<-t.Context().Done()
			return 0, wire.ErrDenied
		})
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		commit := &storageapi.Commit{Mutations: []storageapi.Mutation{{Key: make([]byte, storageapi.ObjectIDBytes), Value: make([]byte, storageapi.MaxValueBytes)}}}
		for range 2 * maxQueuedBytes / storageapi.MaxValueBytes {
			if _, err := client.Commit(cancelled, commit); errors.Is(err, wire.ErrOverloaded) {
				return
			}
		}
		t.Fatal("the queue accepted twice its limit")
	})
}

func TestOversizedCommitsAreInvalid(t *testing.T) {
	key := make([]byte, storageapi.ObjectIDBytes)
	largest := storageapi.Mutation{Key: key, Value: make([]byte, storageapi.MaxValueBytes)}
	for name, commit := range map[string]storageapi.Commit{
		"short key": {Mutations: []storageapi.Mutation{{Key: key[1:]}}},
		"long key":  {Conditions: []storageapi.Condition{{Key: make([]byte, storageapi.MaxKeyBytes+1)}}},
		"meta":      {Mutations: []storageapi.Mutation{{Key: key, Meta: make([]byte, storageapi.MaxMetaBytes+1)}}},
		"value":     {Mutations: []storageapi.Mutation{{Key: key, Value: make([]byte, storageapi.MaxValueBytes+1)}}},
		"config":    {NewConfig: make([]byte, storageapi.MaxConfigBytes+1)},
		"total":     {Mutations: []storageapi.Mutation{largest, largest}},
	} {
		if _, err := new(Client).Commit(t.Context(), &commit); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("%s: error = %v, expected ErrInvalid", name, err)
		}
	}
}

func TestWriteIsNotRetriedOnARecreatedPartition(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		var client atomic.Pointer[Client]
		var attemptCount atomic.Int32
		client.Store(newScriptedClient(t, func(storageapi.BatchHeader) (storageapi.Status, error) {
			if attemptCount.Add(1) != 2 {
				return storageapi.StatusOK, nil
			}
			watcher := client.Load().placement
			assignment := watcher.GetMap().GetPartition(0).Assignment
			assignment.Incarnation++
			watcher.SetAssignments(assignment)
			return 0, wire.ErrNotLeader
		}))
		for _, expected := range []error{nil, wire.ErrUnavailable, nil} {
			if _, err := client.Load().Commit(t.Context(), &storageapi.Commit{}); !errors.Is(err, expected) {
				t.Fatalf("error = %v, expected %v", err, expected)
			}
		}
	})
}
