package membership

import (
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Origin is the archived state from which an incarnation starts. It is zero for
// a new cluster.
type Origin struct {
	Incarnation uint64                `json:"incarnation"`
	Mark        state.HistoryPosition `json:"mark"`
	// MayLackChanges means that the recovery may have given up changes that the archive once had, as after a gap.
	MayLackChanges bool `json:"may_lack_changes,omitempty"`
	// IsUnverified means that the recovery read too few mirrors to rule out an outdated repository.
	IsUnverified bool `json:"unverified,omitempty"`
}

// hasSameState ignores MayLackChanges and IsUnverified, which depend on each host's recovery.
func (o Origin) hasSameState(other Origin) bool {
	return o.Incarnation == other.Incarnation && o.Mark == other.Mark
}

// Offer is a node's readiness to bootstrap a Raft group on Origin.
type Offer struct {
	Origin    Origin    `json:"origin"`
	Candidate Candidate `json:"candidate"`
	// Objection, if set, says why the cluster may exist already. The node then takes
	// part only in a bootstrap that another node has decided.
	Objection string `json:"objection,omitempty"`
}

// Bootstrap is the decision to start a Raft group. Every member is an initial
// voter. InitialMembers are those whose offers made the decision.
type Bootstrap struct {
	Origin         Origin           `json:"origin"`
	Incarnation    uint64           `json:"incarnation"`
	InitialMembers []state.Member   `json:"founders"`
	Voters         []wire.ReplicaID `json:"voters"`
}

// PeerStatus is a key node's answer to a probe from another.
type PeerStatus struct {
	Offer     *Offer     `json:"offer,omitempty"`
	Bootstrap *Bootstrap `json:"founding,omitempty"`
	// Watermark is the last position that the probing node reported.
	Watermark Watermark `json:"witnessed"`
	HasLeader bool      `json:"has_leader"`
	// WallTimeMillis is the answering node's clock. Release 0.4.0 omits it.
	WallTimeMillis int64 `json:"wall_time_millis,omitempty"`
}

// NewOffer returns what a node with no replica offers to its peers. It is nil for
// a new cluster on a used seal store, whose keys still guard the existing one.
func (r *NodeRecord) NewOffer(candidate Candidate) *Offer {
	isPeer := slices.ContainsFunc(r.Peers, func(peer wire.NamedAddress) bool { return peer.ID() == candidate.Member.Node })
	isStoreSuitable := candidate.StoreIncarnation == 0
	if r.Origin != (Origin{}) {
		isStoreSuitable = candidate.Member.Signer.PublicKey == r.SigningKey
	}
	if r.Replica != 0 || !isPeer || !isStoreSuitable {
		return nil
	}
	candidate.Member.JoinID = ""
	return &Offer{Origin: r.Origin, Candidate: candidate}
}

// DecideBootstrap returns the bootstrap in which the node that made own takes
// part, or nil. statuses are the answers of its peers. A new cluster needs an
// offer from every one of r.Peers, and a recovery needs a majority.
func (r *NodeRecord) DecideBootstrap(own *Offer, statuses []PeerStatus) *Bootstrap {
	var latest *Bootstrap
	hasLeader := false
	for _, status := range statuses {
		hasLeader = hasLeader || status.HasLeader
		if other := status.Bootstrap; other != nil && other.Origin.hasSameState(own.Origin) && (latest == nil || other.Incarnation > latest.Incarnation) {
			latest = other
		}
	}
	switch {
	case latest == nil && !hasLeader && own.Objection == "":
		return r.collectOffers(own, statuses)
	case latest != nil && latest.canAdmit(own.Candidate):
		return latest
	}
	return nil
}

// canAdmit reports whether candidate may run its initial voter. A replica starts
// only after ClaimStore, so a store of an earlier incarnation proves that no lost
// data directory has voted under that replica ID.
func (b *Bootstrap) canAdmit(candidate Candidate) bool {
	isInitialMember := slices.ContainsFunc(b.InitialMembers, func(member state.Member) bool { return member.Signer == candidate.Member.Signer })
	return candidate.StoreIncarnation < b.Incarnation && (isInitialMember || b.Origin != Origin{})
}

func (r *NodeRecord) collectOffers(own *Offer, statuses []PeerStatus) *Bootstrap {
	candidates := map[wire.NodeID]Candidate{own.Candidate.Member.Node: own.Candidate}
	origin := own.Origin
	for _, status := range statuses {
		if status.Offer != nil && status.Offer.Origin.hasSameState(own.Origin) && status.Offer.Objection == "" {
			candidates[status.Offer.Candidate.Member.Node] = status.Offer.Candidate
			origin.MayLackChanges = origin.MayLackChanges || status.Offer.Origin.MayLackChanges
			origin.IsUnverified = origin.IsUnverified || status.Offer.Origin.IsUnverified
		}
	}
	bootstrap := &Bootstrap{Origin: origin, Incarnation: own.Origin.Incarnation + 1}
	for _, peer := range r.Peers {
		if candidate, found := candidates[peer.ID()]; found {
			bootstrap.InitialMembers = append(bootstrap.InitialMembers, candidate.Member)
			// An earlier recovery that committed anything claimed a majority of stores.
			bootstrap.Incarnation = max(bootstrap.Incarnation, candidate.StoreIncarnation+1)
		}
	}
	if count := len(bootstrap.InitialMembers); count <= len(r.Peers)/2 || (own.Origin == Origin{} && count < len(r.Peers)) {
		return nil
	}
	for _, peer := range r.Peers {
		bootstrap.Voters = append(bootstrap.Voters, wire.NewReplicaID(peer.ID(), state.GetFirstGeneration(bootstrap.Incarnation)))
	}
	return bootstrap
}

// JoinBootstrap makes the record that of an initial voter of bootstrap on node.
func (r *NodeRecord) JoinBootstrap(bootstrap *Bootstrap, node wire.NodeID, store *seal.Store) {
	replica := wire.NewReplicaID(node, state.GetFirstGeneration(bootstrap.Incarnation))
	r.Admit(JoinDecision{Replica: replica, Incarnation: bootstrap.Incarnation, Peers: r.Peers}, r.Directory, store)
	r.Bootstrap = bootstrap
}

// ListInitialVoters returns the voters that create the Raft group, or nil if the
// replica joined an existing group.
func (r *NodeRecord) ListInitialVoters() []wire.ReplicaID {
	if r.Bootstrap == nil {
		return nil
	}
	return r.Bootstrap.Voters
}

// BuildFirstCommand returns the command that starts the incarnation. A leader
// proposes it if its state is of an earlier incarnation.
func (b *Bootstrap) BuildFirstCommand(current *state.State, now time.Time) (state.Command, error) {
	if b.Origin != (Origin{}) {
		initialMembers := &state.Control{Members: b.InitialMembers}
		return &state.StartIncarnation{
			Incarnation: b.Incarnation, Addresses: ListPeers(initialMembers), AtMillis: now.UnixMilli(), MayLackChanges: b.Origin.MayLackChanges,
			IsOriginUnverified: b.Origin.IsUnverified,
		}, nil
	}
	root, sealedRoot, err := erasure.GenerateRoot(current.Cluster(), b.InitialMembers)
	if err != nil {
		return nil, err
	}
	// The leader collects shares as after any election, which proves them usable.
	defer root.Destroy()
	epoch := state.CommitEpoch{Update: current.Tree().BuildGenesis(root), SealedRoot: sealedRoot}
	return &state.Genesis{Members: b.InitialMembers, Epoch: epoch}, nil
}
