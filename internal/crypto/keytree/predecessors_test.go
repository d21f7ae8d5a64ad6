package keytree_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

// pipeline builds each update on those in flight, and on some that have committed.
type pipeline struct {
	*fixture
	updates        []*keytree.Update
	committedCount int
	roots          map[*keytree.Update]keymem.Key
	// live holds the users after every update.
	live map[wire.Subject]wire.StorageID
}

func (p *pipeline) listPredecessors() []*keytree.Update {
	return p.updates[max(0, p.committedCount-2):]
}

func (p *pipeline) commitOldest() {
	update := p.updates[p.committedCount]
	if update.IsRotation() {
		p.root = p.roots[update]
	}
	p.commitUpdate(update)
	p.committedCount++
}

func (p *pipeline) startInsertion(subjects []wire.Subject) {
	isConflicting := func(update *keytree.Update) bool { return slices.ContainsFunc(subjects, update.AddsPathOf) }
	for slices.ContainsFunc(p.updates[p.committedCount:], isConflicting) {
		p.commitOldest()
	}
	recordKey := func(subject wire.Subject, key keymem.UserKey) { p.live[subject] = key.StorageID() }
	p.updates = append(p.updates, testutil.RequireValue(p.keyring.BuildObservedInsert(subjects, recordKey, p.listPredecessors()...)))
}

func (p *pipeline) startRemoval(subjects []wire.Subject) {
	root := keymem.GenerateKey()
	update := testutil.RequireValue(p.keyring.BuildRemoval(subjects, root, p.listPredecessors()...))
	p.updates, p.roots[update] = append(p.updates, update), root
	for _, subject := range subjects {
		delete(p.live, subject)
	}
}

func TestInsertionsAndRotationsBuiltOnEachOther(t *testing.T) {
	for _, shape := range []keytree.Shape{{FanoutBits: 1, Depth: 1}, smallShape, {FanoutBits: 1, Depth: 7}, keytree.DefaultShape} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			p := &pipeline{fixture: newFixture(t, keytree.Config{Shape: shape}), roots: map[*keytree.Update]keymem.Key{}, live: map[wire.Subject]wire.StorageID{}}
			random, all := rand.New(rand.NewPCG(2, uint64(shape.Depth))), makeSubjects(900)
			var inserted []wire.Subject
			for batch := range slices.Chunk(all, 3) {
				// The last subject never has a key. Recent users are the likeliest to be in flight.
				p.startInsertion(batch[:2])
				inserted = append(inserted, batch...)
				recent := inserted[max(0, len(inserted)-8):]
				random.Shuffle(len(recent), reflect.Swapper(recent))
				if count := random.IntN(4); count > 0 {
					p.startRemoval(inserted[len(inserted)-count:])
					inserted = inserted[:len(inserted)-count]
				}
				for inFlightLimit := random.IntN(12); len(p.updates)-p.committedCount > inFlightLimit; {
					p.commitOldest()
				}
			}
			for p.committedCount < len(p.updates) {
				p.commitOldest()
			}
			p.checkLiveUsers(all, p.live)
		})
	}
}
