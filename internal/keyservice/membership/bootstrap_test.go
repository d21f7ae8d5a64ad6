package membership

import (
	"cmp"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestRecordRefusesAStoreThatItWasNotLastUsedWith(t *testing.T) {
	store := testutil.RequireValue(seal.Open(&sealtest.Device{}))
	testutil.RequireNoError(t, store.Initialize(wire.ClusterID{}, 2))
	testutil.RequireValue(store.GenerateKey(seal.Checkpoint{Size: 7}))
	current := NodeRecord{Replica: 1, Incarnation: 2, SigningKey: erasure.GetSigningKey(store), CheckpointSize: 7}
	testutil.RequireNoError(t, current.CheckReplica(store))
	for name, edit := range map[string]func(*NodeRecord){
		"a defect":               func(record *NodeRecord) { record.Defect = "rolled back" },
		"another signing key":    func(record *NodeRecord) { record.SigningKey[0]++ },
		"an earlier incarnation": func(record *NodeRecord) { record.Incarnation-- },
		"an earlier checkpoint":  func(record *NodeRecord) { record.CheckpointSize-- },
	} {
		record := current
		if edit(&record); record.CheckReplica(store) == nil {
			t.Errorf("a record with %s is accepted", name)
		}
	}
}

// bootstrapFixture is the first of three nodes that all offer unused stores.
type bootstrapFixture struct {
	record    NodeRecord
	own       Candidate
	objection string
	statuses  []PeerStatus
}

func (f *bootstrapFixture) decideBootstrap() *Bootstrap {
	offer := f.record.NewOffer(f.own)
	if offer == nil {
		return nil
	}
	offer.Objection = f.objection
	return f.record.DecideBootstrap(offer, f.statuses)
}

func (f *bootstrapFixture) prepareRecovery() {
	f.record.Origin, f.record.SigningKey, f.own.StoreIncarnation = Origin{Incarnation: 1}, f.own.Member.Signer.PublicKey, 1
	for _, status := range f.statuses {
		status.Offer.Origin = f.record.Origin
	}
}

func TestDecisionsAboutABootstrap(t *testing.T) {
	for name, testCase := range map[string]struct {
		prepare             func(*bootstrapFixture)
		expectedIncarnation uint64
	}{
		"first start":             {func(*bootstrapFixture) {}, 1},
		"a node is missing":       {func(f *bootstrapFixture) { f.statuses = f.statuses[:1] }, 0},
		"a used store":            {func(f *bootstrapFixture) { f.own.StoreIncarnation = 1 }, 0},
		"a used directory":        {func(f *bootstrapFixture) { f.record.Replica = 1 }, 0},
		"a leader exists":         {func(f *bootstrapFixture) { f.statuses[0].HasLeader = true }, 0},
		"own objection":           {func(f *bootstrapFixture) { f.objection = "it has run" }, 0},
		"a peer's objection":      {func(f *bootstrapFixture) { f.statuses[0].Offer.Objection = "it has run" }, 0},
		"decided with this store": {func(f *bootstrapFixture) { f.statuses[0].Bootstrap = f.decideBootstrap() }, 1},
		"decided with another store": {func(f *bootstrapFixture) {
			f.statuses[0].Bootstrap, f.own.Member = f.decideBootstrap(), newMember("a", 9)
		}, 0},
		"recovery by a majority":           {func(f *bootstrapFixture) { f.prepareRecovery(); f.statuses = f.statuses[:1] }, 2},
		"recovery by a minority":           {func(f *bootstrapFixture) { f.prepareRecovery(); f.statuses = nil }, 0},
		"recovery from other archives":     {func(f *bootstrapFixture) { f.prepareRecovery(); f.record.Origin.Mark.Sequence++ }, 0},
		"recovery after an unarchived one": {func(f *bootstrapFixture) { f.prepareRecovery(); f.statuses[0].Offer.Candidate.StoreIncarnation = 2 }, 3},
		"recovery in which this node has voted": {func(f *bootstrapFixture) {
			f.prepareRecovery()
			f.statuses[0].Bootstrap, f.own.StoreIncarnation = f.decideBootstrap(), 2
		}, 0},
	} {
		f := &bootstrapFixture{own: Candidate{Member: newMember("a", 1)}}
		f.record.Peers = []wire.NamedAddress{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		for index, peer := range f.record.Peers[1:] {
			f.statuses = append(f.statuses, PeerStatus{Offer: &Offer{Candidate: Candidate{Member: newMember(peer.Name, byte(index+2))}}})
		}
		testCase.prepare(f)
		if actual := cmp.Or(f.decideBootstrap(), &Bootstrap{}).Incarnation; actual != testCase.expectedIncarnation {
			t.Errorf("%s: incarnation = %d, expected %d, where 0 is no bootstrap", name, actual, testCase.expectedIncarnation)
		}
	}
}
