package keytree_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func (f *fixture) splitLeaves(leafCount int) {
	f.root = keymem.GenerateKey()
	f.commitUpdate(testutil.RequireValue(f.keyring.BuildDeepening(leafCount, f.root)))
}

func (p *pipeline) startDeepening(leafCount int) {
	root := keymem.GenerateKey()
	update, err := p.keyring.BuildDeepening(leafCount, root, p.listPredecessors()...)
	if !errors.Is(err, wire.ErrInvalid) { // The tree has its largest depth.
		p.updates, p.roots[testutil.RequireValue(update, err)] = append(p.updates, update), root
	}
}

func (p *pipeline) commitUntil(inFlightCount int) {
	for len(p.updates)-p.committedCount > inFlightCount {
		p.commitOldest()
	}
}

// discardInFlight is the end of a term. The pool keeps what was proposed.
func (p *pipeline) discardInFlight() {
	for _, update := range p.updates[p.committedCount:] {
		p.pool.AddUpdate(update)
	}
	p.updates, p.committedCount = nil, 0
	p.reopenTree()
}

func TestDeepeningsRemovalsAndInsertionsBuiltOnEachOther(t *testing.T) {
	for _, shape := range []keytree.Shape{{FanoutBits: 1, Depth: 1}, smallShape, {FanoutBits: 4, Depth: 1}, {FanoutBits: 4, Depth: 5}, keytree.DefaultShape} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			p := &pipeline{fixture: newFixture(t, keytree.Config{Shape: shape}), roots: map[*keytree.Update]keymem.Key{}, live: map[wire.Subject]wire.StorageID{}}
			random, all := rand.New(rand.NewPCG(3, uint64(shape.Depth))), makeSubjects(800)
			inserted := slices.Clone(all[:200])
			p.insertUsers(inserted)
			p.recordNewUsers(p.live, inserted)
			for batch := range slices.Chunk(all[200:], 3) {
				p.startInsertion(batch[:2]) // The last subject never has a key.
				inserted = append(inserted, batch...)
				for range random.IntN(3) {
					p.startDeepening(1 + random.IntN(5))
					random.Shuffle(len(inserted), reflect.Swapper(inserted))
					count := random.IntN(5)
					p.startRemoval(inserted[:count])
					inserted = inserted[count:]
				}
				if p.commitUntil(random.IntN(12)); random.IntN(20) == 0 {
					p.commitUntil(0)
					p.startDeepening(8)
					p.discardInFlight()
				}
			}
			p.commitUntil(0)
			if p.checkLiveUsers(all, p.live); p.tree.Shape().Depth <= shape.Depth {
				t.Errorf("shape = %+v, expected a complete level more", p.tree.Shape())
			}
		})
	}
}

// The wrappings under a former leaf stay in logs and archives, perhaps without any record of their shape.
func TestPoolTriesEveryFormerLeaf(t *testing.T) {
	f := newFixture(t, keytree.Config{})
	subjects, pool := makeSubjects(50), keytree.NewPool()
	addRecords := func(lower []byte) {
		testutil.RequireNoError(t, f.store.Scan(lower, nil, func(key, value []byte) error { pool.AddRecord(key, value); return nil }))
	}
	f.insertUsers(subjects)
	addRecords([]byte{keytree.PageRecordPrefix})
	firstRoot := f.root
	f.splitLeaves(math.MaxInt)
	f.splitLeaves(math.MaxInt)
	f.removeUsers(subjects[:1])
	addRecords(nil)
	if recovered := f.recoverKeys(pool); len(recovered[subjects[0]]) != 0 || len(recovered) != len(subjects)-1 {
		t.Errorf("the last root reaches %d users, expected the %d live ones", len(recovered), len(subjects)-1)
	}
	if len(pool.Recover(f.config.Cluster, []keymem.Key{firstRoot}).UserKeys[subjects[0]]) == 0 {
		t.Error("the first root does not reach the removed user")
	}
}

func TestCheckRejectsIncorrectDeepenings(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	subjects := makeSubjects(400)
	insertion := testutil.RequireValue(f.keyring.BuildInsert(subjects))
	f.commitUpdate(insertion)
	// The update has nodes 1 to 4, leaves 5 to 8, and the children 21 to 28 of the first two leaves.
	for name, testCase := range map[string]struct {
		modify   func(*keytree.Update)
		expected error
	}{
		"no root":            {func(u *keytree.Update) { u.Root = keymem.WrappedKey{} }, wire.ErrInvalid},
		"with a removal":     {func(u *keytree.Update) { u.Removed, u.Users = subjects[:1], u.Users[1:] }, wire.ErrInvalid},
		"other boundary":     {func(u *keytree.Update) { u.Shape.Boundary++ }, wire.ErrInvalid},
		"beyond the level":   {func(u *keytree.Update) { u.SplitCount = math.MaxUint32 }, wire.ErrInvalid},
		"unsplit leaf":       {func(u *keytree.Update) { u.SplitCount++ }, wire.ErrInvalid},
		"leaf beyond range":  {func(u *keytree.Update) { u.SplitCount-- }, wire.ErrInvalid},
		"unrotated leaf":     {func(u *keytree.Update) { u.Nodes[4] = insertion.Nodes[4] }, wire.ErrInvalid},
		"missing new leaf":   {func(u *keytree.Update) { u.Nodes = slices.Delete(u.Nodes, 9, 10) }, wire.ErrInvalid},
		"new leaf is unused": {func(u *keytree.Update) { u.Users = u.Users[:1] }, wire.ErrInvalid},
		"dropped user":       {func(u *keytree.Update) { u.Users = u.Users[1:] }, wire.ErrStale},
		"replaced user key":  {func(u *keytree.Update) { u.Users[0].Wrapped[0]++ }, wire.ErrStale},
		"superseded root":    {func(u *keytree.Update) { u.BaseRoot[0]++ }, wire.ErrStale},
	} {
		update := testutil.RequireValue(f.keyring.BuildDeepening(2, keymem.GenerateKey()))
		testCase.modify(update)
		if _, err := f.tree.Check(update); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expected)
		}
	}
	deepening := testutil.RequireValue(f.keyring.BuildDeepening(2, keymem.GenerateKey()))
	f.insertUsers([]wire.Subject{{0, 1}})
	if _, err := f.tree.Check(deepening); !errors.Is(err, wire.ErrStale) {
		t.Errorf("deepening that lacks a concurrent insertion: error = %v, expected ErrStale", err)
	}
}

func TestTreeThatWasNeverDeepenedKeepsItsFormats(t *testing.T) {
	f := newFixture(t, keytree.Config{})
	update := testutil.RequireValue(f.keyring.BuildRemoval(nil, keymem.GenerateKey()))
	record, _, err := f.store.Get(nil, []byte{1})
	if version := update.AppendTo(nil)[0]; err != nil || version != 1 || len(record) != 2+keymem.WrappedKeySize {
		t.Errorf("update format = %d, root record has %d bytes, error = %v", version, len(record), err)
	}
}

func TestNeedsDeepening(t *testing.T) {
	for _, c := range []struct {
		shape     keytree.Shape
		userCount uint64
		expected  bool
	}{
		{keytree.DefaultShape, 100e6, false},
		{keytree.DefaultShape, 101e6, true},
		{keytree.Shape{FanoutBits: 2, Depth: 11, Boundary: 1}, 0, true},
		{keytree.Shape{FanoutBits: 2, Depth: 12}, 402e6, false},
		{keytree.Shape{FanoutBits: 2, Depth: 12}, 403e6, true},
		{keytree.Shape{FanoutBits: 2, Depth: 13}, math.MaxUint64, false},
		{keytree.Shape{FanoutBits: 4, Depth: 5}, 100e6, false},
		{keytree.Shape{FanoutBits: 4, Depth: 5}, 101e6, true},
		{keytree.Shape{FanoutBits: 4, Depth: 6}, math.MaxUint64, false},
	} {
		if actual := c.shape.NeedsDeepening(c.userCount); actual != c.expected {
			t.Errorf("shape %+v with %d users: NeedsDeepening = %t", c.shape, c.userCount, actual)
		}
	}
}

func TestLookupsAreCorrectDuringDeepenings(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	subjects, live := makeSubjects(400), map[wire.Subject]wire.StorageID{}
	f.insertUsers(subjects)
	f.recordNewUsers(live, subjects)
	f.reopenTree()
	var readers sync.WaitGroup
	var isDone atomic.Bool
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				testutil.RequireNoError(t, f.tree.LoadNodes(t.Context()))
				for subject, expected := range live {
					if actual := f.lookupStorageID(subject); actual != expected {
						t.Errorf("subject %x has storage ID %x, expected %x", subject, actual, expected)
					}
				}
			}
		})
	}
	for f.tree.Shape().Depth < smallShape.Depth+4 {
		f.splitLeaves(2)
	}
	isDone.Store(true)
	readers.Wait()
}
