package keytree_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

var smallShape = keytree.Shape{FanoutBits: 2, Depth: 2}

// fixture is an unlocked tree, and the pool of everything proposed to it.
type fixture struct {
	t       testing.TB
	config  keytree.Config
	store   kvtest.Store
	tree    *keytree.Tree
	keyring *keytree.Keyring
	root    keymem.Key
	pool    *keytree.Pool
}

func newFixture(t testing.TB, config keytree.Config) *fixture {
	f := &fixture{t: t, config: config, store: kvtest.NewStore(t), root: keymem.GenerateKey(), pool: keytree.NewPool()}
	f.config.Store = f.store
	f.tree = testutil.RequireValue(keytree.Open(f.config))
	f.commitUpdate(f.tree.BuildGenesis(f.root))
	f.reopenTree()
	return f
}

func (f *fixture) reopenTree() {
	f.tree = testutil.RequireValue(keytree.Open(f.config))
	f.keyring = testutil.RequireValue(f.tree.Unlock(f.root))
}

func (f *fixture) commitUpdate(update *keytree.Update) {
	f.pool.AddUpdate(update)
	decoded := testutil.RequireValue(keytree.DecodeUpdate(wire.NewDecoder(update.AppendTo(nil))))
	if err := f.tree.Commit(testutil.RequireValue(f.tree.Check(decoded)), f.store.Write); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) insertUsers(subjects []wire.Subject) {
	f.commitUpdate(testutil.RequireValue(f.keyring.BuildInsert(subjects)))
}

func (f *fixture) removeUsers(subjects []wire.Subject) {
	f.root = keymem.GenerateKey()
	f.commitUpdate(testutil.RequireValue(f.keyring.BuildRemoval(subjects, f.root)))
}

// lookupStorageID returns a fingerprint of the subject's key, or zero if it has none.
func (f *fixture) lookupStorageID(subject wire.Subject) wire.StorageID {
	key, err := f.keyring.Lookup(subject)
	if errors.Is(err, wire.ErrNotFound) {
		return wire.StorageID{}
	}
	defer key.Destroy()
	return testutil.RequireValue(key, err).StorageID()
}

func (f *fixture) recoverKeys(pool *keytree.Pool) map[wire.Subject][]keymem.Key {
	return pool.Recover(f.config.Cluster, []keymem.Key{f.root}).UserKeys
}

// makeSubjects includes the smallest and the largest subject.
func makeSubjects(count int) []wire.Subject {
	subjects := []wire.Subject{{}, wire.Subject(slices.Repeat([]byte{0xff}, 32))}
	for index := len(subjects); index < count; index++ {
		subjects = append(subjects, sha256.Sum256(fmt.Append(nil, index)))
	}
	return subjects
}

func TestRandomOperationsKeepExactlyTheLiveUsers(t *testing.T) {
	for _, shape := range []keytree.Shape{{FanoutBits: 1, Depth: 1}, smallShape, {FanoutBits: 1, Depth: 9}, {FanoutBits: 8, Depth: 2}, keytree.DefaultShape} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			f := newFixture(t, keytree.Config{Shape: shape})
			random := rand.New(rand.NewPCG(1, uint64(shape.Depth)))
			all, live := makeSubjects(3000), map[wire.Subject]wire.StorageID{}
			unerased := slices.Clone(all)
			for range 40 {
				random.Shuffle(len(unerased), reflect.Swapper(unerased))
				batch := unerased[:random.IntN(1<<random.IntN(10))]
				switch random.IntN(6) {
				case 0:
					f.reopenTree()
				case 1:
					f.pool.AddUpdate(testutil.RequireValue(f.keyring.BuildRemoval(batch, keymem.GenerateKey())))
				case 2, 3:
					f.removeUsers(slices.Concat(batch, batch))
					for _, subject := range batch {
						delete(live, subject)
					}
					unerased = unerased[len(batch):]
				default:
					f.insertUsers(slices.Concat(batch, batch))
					f.recordNewUsers(live, batch)
				}
			}
			f.checkLiveUsers(all, live)
		})
	}
}

func (f *fixture) recordNewUsers(live map[wire.Subject]wire.StorageID, subjects []wire.Subject) {
	for _, subject := range subjects {
		if _, exists := live[subject]; !exists {
			live[subject] = f.lookupStorageID(subject)
		}
	}
}

func (f *fixture) checkLiveUsers(all []wire.Subject, live map[wire.Subject]wire.StorageID) {
	storedPool := keytree.NewPool()
	if err := f.store.Scan(nil, nil, func(key, value []byte) error { storedPool.AddRecord(key, value); return nil }); err != nil {
		f.t.Fatal(err)
	}
	fromLog, fromStore := f.recoverKeys(f.pool), f.recoverKeys(storedPool)
	for _, subject := range all {
		expected, isLive := live[subject]
		if actual := f.lookupStorageID(subject); actual != expected {
			f.t.Fatalf("subject %x has storage ID %x, expected %x", subject, actual, expected)
		}
		if (len(fromLog[subject]) > 0) != isLive || (len(fromStore[subject]) > 0) != isLive {
			f.t.Fatalf("subject %x: isLive = %t, but %d keys are reachable", subject, isLive, len(fromLog[subject]))
		}
	}
}

func TestPoolDetectsSkippedRotationAtEveryLevel(t *testing.T) {
	for skippedLevel := uint8(1); skippedLevel <= smallShape.Depth; skippedLevel++ {
		f := newFixture(t, keytree.Config{Shape: smallShape, ReplaceKey: func(level uint8, retired keymem.Key) keymem.Key {
			if level == skippedLevel {
				return retired.Clone()
			}
			return keymem.GenerateKey()
		}})
		subjects := makeSubjects(50)
		f.insertUsers(subjects)
		f.removeUsers(subjects[:1])
		if len(f.recoverKeys(f.pool)[subjects[0]]) == 0 {
			t.Errorf("skippedLevel %d: the pool did not recover the removed user", skippedLevel)
		}
	}
}

func TestCheckRejectsIncorrectRotations(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	subjects := makeSubjects(200)
	insertion := testutil.RequireValue(f.keyring.BuildInsert(subjects))
	f.commitUpdate(insertion)
	// Subject 0 is first in its leaf, and its path is nodes 1 and 5.
	for name, testCase := range map[string]struct {
		modify   func(*keytree.Update)
		expected error
	}{
		"unrotated root":        {func(u *keytree.Update) { copy(u.Root[:], u.BaseRoot[:]) }, wire.ErrInvalid},
		"no root":               {func(u *keytree.Update) { u.Root = keymem.WrappedKey{} }, wire.ErrInvalid},
		"unrotated parent":      {func(u *keytree.Update) { u.Nodes[0] = insertion.Nodes[0] }, wire.ErrInvalid},
		"unrotated leaf":        {func(u *keytree.Update) { u.Nodes[4] = insertion.Nodes[4] }, wire.ErrInvalid},
		"replaced sibling":      {func(u *keytree.Update) { u.Nodes[1].Wrapped[0]++ }, wire.ErrInvalid},
		"unrotated second path": {func(u *keytree.Update) { u.Removed = subjects[:2] }, wire.ErrInvalid},
		"unsorted users":        {func(u *keytree.Update) { slices.Reverse(u.Users) }, wire.ErrInvalid},
		"other shape":           {func(u *keytree.Update) { u.Shape.Depth++ }, wire.ErrInvalid},
		"superseded root":       {func(u *keytree.Update) { u.BaseRoot[0]++ }, wire.ErrStale},
		"dropped node":          {func(u *keytree.Update) { u.Nodes = slices.Delete(u.Nodes, 2, 3) }, wire.ErrStale},
		"added node":            {func(u *keytree.Update) { u.Nodes = append(u.Nodes, insertion.Nodes[19]) }, wire.ErrStale},
		"dropped user":          {func(u *keytree.Update) { u.Users = u.Users[1:] }, wire.ErrStale},
		"replaced user key":     {func(u *keytree.Update) { u.Users[0].Wrapped[0]++ }, wire.ErrStale},
		"kept removed user":     {func(u *keytree.Update) { u.Users = slices.Insert(u.Users, 0, insertion.Users[0]) }, wire.ErrStale},
		"user of another leaf":  {func(u *keytree.Update) { u.Users = append(u.Users, insertion.Users[199]) }, wire.ErrStale},
	} {
		update := testutil.RequireValue(f.keyring.BuildRemoval(subjects[:1], keymem.GenerateKey()))
		testCase.modify(update)
		if _, err := f.tree.Check(update); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestCheckRejectsSecondOfTwoConflictingUpdates(t *testing.T) {
	type operation struct {
		isRemoval bool
		subject   wire.Subject
	}
	existing, neighbor := wire.Subject{0, 1}, wire.Subject{0, 2}
	for name, operations := range map[string][2]operation{
		"same user":              {{false, neighbor}, {false, neighbor}},
		"same new node":          {{false, wire.Subject{0xff, 1}}, {false, wire.Subject{0xff, 2}}},
		"insertion then removal": {{false, neighbor}, {true, existing}},
		"new node then removal":  {{false, wire.Subject{0xff}}, {true, existing}},
		"removal then insertion": {{true, existing}, {false, neighbor}},
	} {
		f := newFixture(t, keytree.Config{Shape: smallShape})
		f.insertUsers([]wire.Subject{existing})
		var updates [2]*keytree.Update
		for index, operation := range operations {
			if subjects := []wire.Subject{operation.subject}; operation.isRemoval {
				updates[index] = testutil.RequireValue(f.keyring.BuildRemoval(subjects, keymem.GenerateKey()))
			} else {
				updates[index] = testutil.RequireValue(f.keyring.BuildInsert(subjects))
			}
		}
		f.commitUpdate(updates[0])
		if _, err := f.tree.Check(updates[1]); !errors.Is(err, wire.ErrStale) {
			t.Errorf("%s: error = %v, expected ErrStale", name, err)
		}
	}
}

func TestRotationsBuiltOnUncommittedRotations(t *testing.T) {
	for _, shape := range []keytree.Shape{smallShape, keytree.DefaultShape} {
		f := newFixture(t, keytree.Config{Shape: shape})
		all, live := makeSubjects(200), map[wire.Subject]wire.StorageID{}
		f.insertUsers(all)
		f.recordNewUsers(live, all[100:])
		var updates []*keytree.Update
		var roots []keymem.Key
		// The last three rotations never commit, but the pool holds them.
		for batch := range slices.Chunk(all[:130], 10) {
			roots = append(roots, keymem.GenerateKey())
			update := testutil.RequireValue(f.keyring.BuildRemoval(batch, roots[len(updates)], updates[max(0, len(updates)-5):]...))
			f.pool.AddUpdate(update)
			if updates = append(updates, update); len(updates) > 3 {
				f.root = roots[len(updates)-4]
				f.commitUpdate(updates[len(updates)-4])
			}
		}
		f.checkLiveUsers(all, live)
		for index, root := range roots {
			if count := len(f.pool.Recover(f.config.Cluster, []keymem.Key{root}).UserKeys); count != 190-10*index {
				t.Errorf("root %d reaches %d users, expected %d", index, count, 190-10*index)
			}
		}
		if _, err := f.tree.Check(updates[11]); !errors.Is(err, wire.ErrStale) {
			t.Errorf("Check before the predecessor's commit: error = %v, expected ErrStale", err)
		}
		f.removeUsers(nil)
		if _, err := f.keyring.BuildRemoval(nil, keymem.GenerateKey(), updates[10:]...); !errors.Is(err, wire.ErrStale) {
			t.Errorf("BuildRemoval on superseded predecessors: error = %v, expected ErrStale", err)
		}
	}
}

func TestTreeKeepsTheShapeOfItsGenesis(t *testing.T) {
	f := &fixture{t: t, store: kvtest.NewStore(t), root: keymem.GenerateKey(), pool: keytree.NewPool()}
	f.config.Store = f.store
	f.tree = testutil.RequireValue(keytree.Open(f.config))
	f.commitUpdate(testutil.RequireValue(keytree.Open(keytree.Config{Store: f.store, Shape: smallShape})).BuildGenesis(f.root))
	f.keyring = testutil.RequireValue(f.tree.Unlock(f.root))
	subjects, live := makeSubjects(50), map[wire.Subject]wire.StorageID{}
	f.insertUsers(subjects)
	f.recordNewUsers(live, subjects[10:])
	f.reopenTree()
	f.removeUsers(subjects[:10])
	if shape := f.tree.Shape(); shape != smallShape {
		t.Errorf("shape = %+v, expected %+v", shape, smallShape)
	}
	// An audit may also read the files of a cluster that has another shape.
	f.pool.AddUpdate(testutil.RequireValue(keytree.Open(keytree.Config{Store: kvtest.NewStore(t)})).BuildGenesis(keymem.GenerateKey()))
	f.checkLiveUsers(subjects, live)
}

func TestRotationByAnotherLeaderLocksKeyring(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	subjectKey, newRoot := testutil.RequireValue(f.keyring.CloneSubjectKey()), keymem.GenerateKey()
	update := testutil.RequireValue(f.keyring.BuildRemoval(nil, newRoot))
	f.reopenTree()
	f.commitUpdate(update)
	if _, err := f.keyring.Lookup(wire.Subject{}); !errors.Is(err, keytree.ErrLocked) || !f.keyring.IsLocked() {
		t.Errorf("Lookup: error = %v, expected ErrLocked", err)
	}
	if _, err := f.tree.Unlock(f.root); !errors.Is(err, wire.ErrStale) {
		t.Errorf("Unlock with the retired root: error = %v, expected ErrStale", err)
	}
	if !testutil.RequireValue(testutil.RequireValue(f.tree.Unlock(newRoot)).CloneSubjectKey()).Equal(subjectKey.Key) {
		t.Error("the rotation changed the subject key")
	}
}

func TestWrappedKeyIsBoundToSubjectAndCluster(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	update := testutil.RequireValue(f.keyring.BuildInsert([]wire.Subject{{0, 1}}))
	update.Users[0].Subject = wire.Subject{0, 2}
	f.commitUpdate(update)
	if _, err := f.keyring.Lookup(wire.Subject{0, 2}); !errors.Is(err, wire.ErrCorrupt) {
		t.Errorf("Lookup of a moved key: error = %v, expected ErrCorrupt", err)
	}
	f.config.Cluster[0]++
	if _, err := testutil.RequireValue(keytree.Open(f.config)).Unlock(f.root); err == nil {
		t.Error("the root unlocked the tree under another cluster ID")
	}
}

func TestLookupsAreCorrectDuringRotations(t *testing.T) {
	f := newFixture(t, keytree.Config{Shape: smallShape})
	subjects, live := makeSubjects(400), map[wire.Subject]wire.StorageID{}
	f.insertUsers(subjects)
	f.recordNewUsers(live, subjects[300:])
	var readers sync.WaitGroup
	var isDone atomic.Bool
	f.reopenTree()
	readers.Go(func() { testutil.RequireNoError(t, f.tree.LoadNodes(t.Context())) })
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				for subject, expected := range live {
					if actual := f.lookupStorageID(subject); actual != expected {
						t.Errorf("subject %x has storage ID %x, expected %x", subject, actual, expected)
					}
				}
			}
		})
	}
	for batch := range slices.Chunk(subjects[:300], 3) {
		f.removeUsers(batch)
	}
	isDone.Store(true)
	readers.Wait()
}

func FuzzCheckUpdate(f *testing.F) {
	fixture := newFixture(f, keytree.Config{Shape: smallShape})
	subjects := makeSubjects(8)
	fixture.insertUsers(subjects[:6])
	f.Add(testutil.RequireValue(fixture.keyring.BuildInsert(subjects)).AppendTo(nil))
	f.Add(testutil.RequireValue(fixture.keyring.BuildRemoval(subjects[:2], fixture.root)).AppendTo(nil))
	f.Add(testutil.RequireValue(fixture.keyring.BuildDeepening(2, fixture.root)).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		update, err := keytree.DecodeUpdate(wire.NewDecoder(data))
		if err == nil {
			update.BaseRoot = fixture.tree.RootVersion()
			_, err = fixture.tree.Check(update)
		}
		if err != nil && !errors.Is(err, wire.ErrInvalid) && !errors.Is(err, wire.ErrStale) {
			t.Fatalf("error %v would be taken for a store failure", err)
		}
	})
}

type scanCountingStore struct {
	keytree.Store
	pageScanCount int
}

func (s *scanCountingStore) Scan(lower, upper []byte, visit func(key, value []byte) error) error {
	if lower[0] == keytree.PageRecordPrefix {
		s.pageScanCount++
	}
	return s.Store.Scan(lower, upper, visit)
}

func TestLoadNodesReadsASparseTreeWithFewScans(t *testing.T) {
	const maxScanCount = 400
	f := newFixture(t, keytree.Config{Shape: keytree.DefaultShape})
	subjects, live := makeSubjects(200), map[wire.Subject]wire.StorageID{}
	f.insertUsers(subjects)
	f.recordNewUsers(live, subjects[20:])
	store := &scanCountingStore{Store: f.store}
	f.config.Store = store
	f.reopenTree()
	f.removeUsers(subjects[:20]) // This loads some ranges on demand.
	store.pageScanCount = 0
	testutil.RequireNoError(t, f.tree.LoadNodes(t.Context()))
	bulkScanCount := store.pageScanCount
	for subject, expected := range live {
		if actual := f.lookupStorageID(subject); actual != expected {
			t.Errorf("subject %x has storage ID %x, expected %x", subject, actual, expected)
		}
	}
	if bulkScanCount > maxScanCount || store.pageScanCount > bulkScanCount {
		t.Errorf("%d scans, and %d after the lookups, expected at most %d and no more", bulkScanCount, store.pageScanCount, maxScanCount)
	}
}
