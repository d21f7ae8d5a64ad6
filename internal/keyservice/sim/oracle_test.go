package sim

import (
	"bytes"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/crypto/seal/sealtest"
	"github.com/harbornote/shredstore/internal/keyservice/offline"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// wholeRoot is a root wrapped under a key that one member opens alone.
type wholeRoot struct {
	sealedKey *seal.SealedRoot
	wrapped   keymem.WrappedKey
}

// oracle sees everything, and checks the safety properties.
type oracle struct {
	*simulator
	// findings holds everything that was ever proposed.
	findings   *offline.Findings
	wholeRoots []wholeRoot
	// detachedDevices are seal stores that their nodes lost, but that still exist.
	detachedDevices []*sealtest.Device
	// newest is the last committed view, and newestVoters is the membership at it.
	newest         *state.View
	newestVoters   []wire.ReplicaID
	verifier       *receipt.Verifier
	committedRoots map[keytree.Version]bool
	pipelineCounts pipelineCounts
	// newestShape is the shape of the tree at newest.
	newestShape keytree.Shape
	// receipted holds every subject for which a receipt was ever issued.
	receipted map[wire.Subject]bool
	// allowsUnfenced is set once the wait for fences may have timed out.
	allowsUnfenced bool
}

func newOracle(s *simulator) *oracle {
	return &oracle{
		simulator: s, findings: offline.NewFindings(), newest: &state.View{Control: &state.Control{}},
		receipted: map[wire.Subject]bool{}, committedRoots: map[keytree.Version]bool{},
	}
}

func (o *oracle) observeApply(r *replica, data []byte, result state.Result) {
	previous, view := o.newest, r.state.View()
	if view.Mark.Sequence <= previous.Mark.Sequence {
		if view.Mark.Sequence == previous.Mark.Sequence && view.Progress != previous.Progress {
			failSimulation(errBroken, "%s has %+v, expected %+v", r.name, view.Progress, previous.Progress)
		}
		return
	}
	o.newest, o.newestVoters, o.newestShape = view, r.listVoters(), r.state.Tree().Shape()
	command := requireValue(state.Decode(data))
	o.traceEvent("%d: %T %v", view.Mark.Sequence, command, result.Rejection)
	if _, isEpoch := command.(*state.CommitEpoch); isEpoch || o.verifier == nil {
		o.committedRoots[r.state.Tree().RootVersion()] = true
	}
	// Only the failure of an epoch that it was built on excuses the rejection of a creation.
	if creation, isCreation := command.(*state.CreateUsers); isCreation && o.committedRoots[creation.Update.BaseRoot] {
		requireNoError(result.Rejection)
	} else if isCreation {
		o.pipelineCounts.rejectedCreationCount++
		if result.Rejection == nil {
			failSimulation(errBroken, "a creation was accepted without the epoch that it was built on")
		}
	}
	if o.verifier == nil {
		o.verifier = receipt.NewVerifier(receipt.NewTrust(receipt.ClusterID(clusterID), view.InitialSigners))
	}
	if o.bug.observeCommand != nil && result.Rejection == nil {
		o.bug.observeCommand(command, view)
	}
	if view.CosignedLogSize > previous.CosignedLogSize {
		o.checkNewReceipts(r.state, previous.CosignedLogSize)
		o.checkFixedPoint()
	}
}

func (o *oracle) checkNewReceipts(current *state.State, previousSize uint64) {
	view := current.View()
	requireValue(o.verifier.VerifyCheckpoint(requireValue(current.ListCheckpoints(previousSize, 1))[0], view.SignerChain))
	for _, entry := range requireValue(current.ReadLog(previousSize, int(view.CosignedLogSize-previousSize))) {
		if entry.Kind != receipt.KindRemoval {
			continue
		}
		subject := wire.Subject(entry.Subject)
		o.receipted[subject] = true
		tombstone, _, err := current.GetTombstone(subject)
		requireNoError(err)
		if tombstone.Existed() && !o.storage.fenced[tombstone.StorageID] && !o.allowsUnfenced {
			failSimulation(errBroken, "subject %x has a receipt but no fence", subject)
		}
	}
}

func (o *oracle) checkGateways() {
	for _, g := range o.gateways {
		if g.hasLease() && slices.ContainsFunc(g.cache, func(key cachedKey) bool { return o.receipted[key.subject] }) {
			failSimulation(errBroken, "a gateway with a valid lease caches the key of a user with a receipt")
		}
	}
}

// openStores opens copies of the nodes' seal stores and of extraDevices.
func (s *simulator) openStores(extraDevices ...*sealtest.Device) (stores []*seal.Store) {
	for _, n := range s.nodes {
		extraDevices = append(slices.Clip(extraDevices), n.device)
	}
	for _, device := range extraDevices {
		stores = append(stores, requireValue(seal.Open(device.Clone())))
	}
	return stores
}

// combineRoot returns the zero key if stores open too few shares.
func combineRoot(sealed *seal.SealedRoot, stores []*seal.Store) keymem.Key {
	var shares []seal.Share
	for _, store := range stores {
		if share, err := store.OpenShare(sealed); err == nil {
			shares = append(shares, share)
		}
	}
	defer seal.DestroyShares(shares)
	root, _ := sealed.Combine(shares)
	return root
}

// checkFixedPoint plays the adversary, who has everything ever proposed and every
// seal store that exists now.
func (o *oracle) checkFixedPoint() {
	stores := o.openStores(o.detachedDevices...)
	var roots []keymem.Key
	for _, epoch := range o.findings.Epochs {
		sealed := epoch.Root
		roots = append(roots, combineRoot(sealed, stores))
	}
	for _, whole := range o.wholeRoots {
		if key := combineRoot(whole.sealedKey, stores); !key.IsZero() {
			roots = append(roots, requireValue(key.NewCipher().Unwrap(whole.wrapped, nil)))
		}
	}
	recovered := o.findings.Pool.Recover(clusterID, slices.DeleteFunc(roots, keymem.Key.IsZero))
	defer recovered.Destroy()
	for subject := range o.receipted {
		if len(recovered.UserKeys[subject]) > 0 {
			failSimulation(errKeyRecovered, "subject %x", subject)
		}
	}
	for _, u := range o.users {
		if u.creationSequence != 0 && !u.isErasureRequested && len(recovered.UserKeys[u.subject]) == 0 {
			failSimulation(errDataLost, "no root reaches %s", u.id)
		}
	}
}

// checkRootOpens checks the view of a new leader, after which no earlier proposal
// can commit.
func (o *oracle) checkRootOpens(view *state.View) {
	if view.SealedRoot != nil && view.Mark == o.newest.Mark && combineRoot(view.SealedRoot, o.openStores()).IsZero() {
		failSimulation(errDataLost, "the seal stores do not open committed epoch %d", view.Epoch)
	}
}

// isSettled reports whether every request is acknowledged and has its receipt.
func (s *simulator) isSettled() bool {
	leader := s.findLeader()
	isPending := func(u *user) bool { return u.creationSequence == 0 || (u.isErasureRequested && u.erasureSequence == 0) }
	return leader != nil && leader.state.View().Mark == s.oracle.newest.Mark && !slices.ContainsFunc(s.users, isPending) &&
		s.oracle.newest.ReceiptCount == s.oracle.newest.RequestCount
}

// waitUntilSettled then checks each user's key or receipt on the leader.
func (s *simulator) waitUntilSettled() {
	s.runUntil("every erasure has its receipt", s.isSettled)
	leader := s.findLeader()
	for _, u := range s.users {
		subject, salt := leader.unlocked.DeriveSubject(u.id)
		tombstone, isErased, err := leader.state.GetTombstone(subject)
		requireNoError(err)
		if isErased != u.isErasureRequested || requireValue(leader.unlocked.DescribeUser(subject)).StorageID != u.storageID {
			failSimulation(errBroken, "%s has another key, or has erased = %t", u.id, isErased)
		}
		if isErased {
			requireValue(s.oracle.verifier.Verify(requireValue(leader.state.NewReceiptBuilder().BuildReceipt(u.id, salt, tombstone))))
		}
	}
	for _, n := range s.nodes {
		if r := n.replica; r != nil && r.state.View().Progress == leader.state.View().Progress &&
			!bytes.Equal(r.records.exportRecords(), leader.records.exportRecords()) {
			failSimulation(errBroken, "the records of %s differ from those of %s", n.name, leader.name)
		}
	}
	s.oracle.checkFixedPoint()
}
