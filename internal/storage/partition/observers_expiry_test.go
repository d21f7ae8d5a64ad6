package partition

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageclient"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// outageLister fails while isDown is set.
type outageLister struct {
	storageclient.GatewayLister
	isDown atomic.Bool
}

func (l *outageLister) ListGateways(ctx context.Context) ([]placement.Gateway, error) {
	if l.isDown.Load() {
		return nil, wire.ErrUnavailable
	}
	return l.GatewayLister.ListGateways(ctx)
}

func TestObserversAreAskedDespiteAnOutageOfTheController(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		f := newObserverFixture(t)
		f.startNode(f.stale)
		lister := &outageLister{GatewayLister: f}
		query := &storageclient.ObserverQuery{Controller: lister, Endpoint: f.stale.config.Endpoint}
		lister.isDown.Store(true)
		time.AfterFunc(time.Minute, func() { lister.isDown.Store(false) })
		for _, description := range []string{"the first query", "a query with the previous list"} {
			if entries := query.CollectObservedEntries(t.Context(), []wire.PartitionID{0}); len(entries[0]) != 1 {
				t.Fatalf("%s returned %+v, expected the gateway's entry", description, entries)
			}
			lister.isDown.Store(true)
		}
	})
}

// The holder is silent, and the gateway knows the entry in only one of the queries.
func TestVoteDependsOnEveryAnswerOfTheObservers(t *testing.T) {
	for name, isFirstInformed := range map[string]bool{"late commit": false, "restarted gateway": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Run(t, func(t *testing.T) {
				f := newObserverFixture(t)
				uninformed := f.addGateway("uninformed")
				f.network.Isolate(f.holder.replica.Node())
				f.restarted.config.Directory = f.oldDirectory
				startedAt := time.Now()
				f.restarted.config.Observers = queryFunction(func(ctx context.Context, partitions []wire.PartitionID) observedEntries {
					if isFirst := time.Since(startedAt) < time.Second; isFirst != isFirstInformed {
						return nil
					}
					return (&storageclient.ObserverQuery{Controller: f, Endpoint: f.restarted.config.Endpoint}).CollectObservedEntries(ctx, partitions)
				})
				// The query at 500 ms precedes the start of the second voter, which asks no observer.
				f.startNode(f.restarted)
				time.Sleep(5 * time.Second)
				f.startNode(f.stale)
				time.Sleep(time.Minute)
				f.expectUnavailable(uninformed)
			})
		})
	}
}
