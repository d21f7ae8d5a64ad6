package storageclient

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/placement"
	"github.com/harbornote/shredstore/internal/transport"
	"github.com/harbornote/shredstore/internal/transport/transporttest"
	"github.com/harbornote/shredstore/internal/wire"
)

// The tests of package storage run this client against real replicas.

// newScriptedClient returns a client whose only storage node answers writes with
// answer.
func newScriptedClient(t *testing.T, answer func(BatchHeader) (Status, error)) *Client {
	network := transporttest.NewNetwork(t)
	node := network.AddEndpoint("storage", wire.RoleStorage)
	node.Handle(MethodWrite, wire.AllRoles, func(_ context.Context, _ transport.Peer, batch []byte) ([]byte, error) {
		var decoder BatchDecoder
		decoder.Reset(batch)
		status, err := answer(decoder.Header)
		return []byte{1, byte(status)}, err
	})
	assignment := placement.Assignment{Target: []wire.ReplicaID{wire.NewReplicaID(node.ID(), 1)}}
	return New(network.AddEndpoint("gateway", wire.RoleGateway), placement.NewStaticWatcher(1, assignment))
}

func TestErrorSaysNothingChangedOnlyWhenThatIsKnown(t *testing.T) {
	type attempt struct {
		expectedSequence uint64
		status           Status
		err              error
	}
	for name, test := range map[string]struct {
		attempts []attempt
		expected error
	}{
		"overload":                      {[]attempt{{1, 0, wire.ErrNotLeader}, {1, 0, wire.ErrOverloaded}}, wire.ErrOverloaded},
		"overload after a lost reply":   {[]attempt{{1, 0, wire.ErrUnavailable}, {1, 0, wire.ErrOverloaded}, {1, StatusOK, nil}}, nil},
		"session expiry":                {[]attempt{{1, StatusSessionExpired, nil}, {2, StatusOK, nil}}, nil},
		"session expiry and lost reply": {[]attempt{{1, 0, wire.ErrUnavailable}, {1, StatusSessionExpired, nil}}, wire.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			remaining := make(chan attempt, len(test.attempts))
			for _, next := range test.attempts {
				remaining <- next
			}
			close(remaining)
			client := newScriptedClient(t, func(header BatchHeader) (Status, error) {
				next := <-remaining
				if header.Sequence != next.expectedSequence {
					t.Errorf("sequence = %d, expected %d", header.Sequence, next.expectedSequence)
				}
				return next.status, next.err
			})
			if _, err := client.Commit(t.Context(), &Commit{}); !errors.Is(err, test.expected) || len(remaining) > 0 {
				t.Fatalf("error = %v with %d attempts left, expected %v", err, len(remaining), test.expected)
			}
		})
	}
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	client := newScriptedClient(t, func(BatchHeader) (Status, error) {
		<-t.Context().Done()
		return 0, wire.ErrDenied
	})
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	commit := &Commit{Mutations: []Mutation{{Key: make([]byte, ObjectIDBytes), Value: make([]byte, MaxValueBytes)}}}
	for range 2 * maxQueuedBytes / MaxValueBytes {
		if _, err := client.Commit(cancelled, commit); errors.Is(err, wire.ErrOverloaded) {
			return
		}
	}
	t.Fatal("the queue accepted twice its limit")
}

func TestOversizedCommitsAreInvalid(t *testing.T) {
	key := make([]byte, ObjectIDBytes)
	largest := Mutation{Key: key, Value: make([]byte, MaxValueBytes)}
	for name, commit := range map[string]Commit{
		"short key": {Mutations: []Mutation{{Key: key[1:]}}},
		"long key":  {Conditions: []Condition{{Key: make([]byte, MaxKeyBytes+1)}}},
		"meta":      {Mutations: []Mutation{{Key: key, Meta: make([]byte, MaxMetaBytes+1)}}},
		"value":     {Mutations: []Mutation{{Key: key, Value: make([]byte, MaxValueBytes+1)}}},
		"config":    {NewConfig: make([]byte, MaxConfigBytes+1)},
		"total":     {Mutations: []Mutation{largest, largest}},
	} {
		if _, err := new(Client).Commit(t.Context(), &commit); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("%s: error = %v, expected ErrInvalid", name, err)
		}
	}
}

func TestWriteIsNotRetriedOnARecreatedPartition(t *testing.T) {
	var client atomic.Pointer[Client]
	var attemptCount atomic.Int32
	client.Store(newScriptedClient(t, func(BatchHeader) (Status, error) {
		if attemptCount.Add(1) != 2 {
			return StatusOK, nil
		}
		watcher := client.Load().placement
		assignment := watcher.GetMap().GetPartition(0).Assignment
		assignment.Incarnation++
		watcher.SetAssignments(assignment)
		return 0, wire.ErrNotLeader
	}))
	for _, expected := range []error{nil, wire.ErrUnavailable, nil} {
		if _, err := client.Load().Commit(t.Context(), &Commit{}); !errors.Is(err, expected) {
			t.Fatalf("error = %v, expected %v", err, expected)
		}
	}
}
