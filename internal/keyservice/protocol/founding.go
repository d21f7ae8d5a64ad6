package protocol

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Origin is the archived state from which an incarnation starts. It is zero for
// a new cluster.
type Origin struct {
	Incarnation uint64     `json:"incarnation"`
	Mark        state.Mark `json:"mark"`
}

// Offer is a node's readiness to found a Raft group on Origin.
type Offer struct {
	Origin    Origin    `json:"origin"`
	Candidate Candidate `json:"candidate"`
	// Objection, if set, says why the cluster may exist already. The node then takes
	// part only in a founding that another node has decided.
	Objection string `json:"objection,omitempty"`
}

// Founding is the decision to start a Raft group. Every member is an initial
// voter. Founders are those whose offers made the decision.
type Founding struct {
	Origin      Origin           `json:"origin"`
	Incarnation uint64           `json:"incarnation"`
	Founders    []state.Member   `json:"founders"`
	Voters      []wire.ReplicaID `json:"voters"`
}

// PeerStatus is a key node's answer to a probe from another.
type PeerStatus struct {
	Offer    *Offer    `json:"offer,omitempty"`
	Founding *Founding `json:"founding,omitempty"`
	// Witnessed is the last position that the probing node reported.
	Witnessed Witness `json:"witnessed"`
	HasLeader bool    `json:"has_leader"`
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

// DecideFounding returns the founding in which the node that made own takes
// part, or nil. statuses are the answers of its peers. A new cluster needs an
// offer from every one of r.Peers, and a recovery needs a majority.
func (r *NodeRecord) DecideFounding(own *Offer, statuses []PeerStatus) *Founding {
	var latest *Founding
	hasLeader := false
	for _, status := range statuses {
		hasLeader = hasLeader || status.HasLeader
		if other := status.Founding; other != nil && other.Origin == own.Origin && (latest == nil || other.Incarnation > latest.Incarnation) {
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
func (f *Founding) canAdmit(candidate Candidate) bool {
	isFounder := slices.ContainsFunc(f.Founders, func(founder state.Member) bool { return founder.Signer == candidate.Member.Signer })
	return candidate.StoreIncarnation < f.Incarnation && (isFounder || f.Origin != Origin{})
}

func (r *NodeRecord) collectOffers(own *Offer, statuses []PeerStatus) *Founding {
	candidates := map[wire.NodeID]Candidate{own.Candidate.Member.Node: own.Candidate}
	for _, status := range statuses {
		if status.Offer != nil && status.Offer.Origin == own.Origin && status.Offer.Objection == "" {
			candidates[status.Offer.Candidate.Member.Node] = status.Offer.Candidate
		}
	}
	founding := &Founding{Origin: own.Origin, Incarnation: own.Origin.Incarnation + 1}
	for _, peer := range r.Peers {
		if candidate, found := candidates[peer.ID()]; found {
			founding.Founders = append(founding.Founders, candidate.Member)
			// An earlier recovery that committed anything claimed a majority of stores.
			founding.Incarnation = max(founding.Incarnation, candidate.StoreIncarnation+1)
		}
	}
	if count := len(founding.Founders); count <= len(r.Peers)/2 || (own.Origin == Origin{} && count < len(r.Peers)) {
		return nil
	}
	for _, peer := range r.Peers {
		founding.Voters = append(founding.Voters, wire.NewReplicaID(peer.ID(), state.GetFirstGeneration(founding.Incarnation)))
	}
	return founding
}

// Found makes the record that of an initial voter of founding on node.
func (r *NodeRecord) Found(founding *Founding, node wire.NodeID, store *seal.Store) {
	replica := wire.NewReplicaID(node, state.GetFirstGeneration(founding.Incarnation))
	r.Admit(Admission{Replica: replica, Incarnation: founding.Incarnation, Peers: r.Peers}, r.Directory, store)
	r.Founding = founding
}

// ListInitialVoters returns the voters that create the Raft group, or nil if the
// replica joined an existing group.
func (r *NodeRecord) ListInitialVoters() []wire.ReplicaID {
	if r.Founding == nil {
		return nil
	}
	return r.Founding.Voters
}

// BuildFirstCommand returns the command that starts the incarnation. A leader
// proposes it if its state is of an earlier incarnation.
func (f *Founding) BuildFirstCommand(current *state.State) (state.Command, error) {
	if f.Origin != (Origin{}) {
		founders := &state.Control{Members: f.Founders}
		return &state.Reincarnate{Incarnation: f.Incarnation, Addresses: ListPeers(founders)}, nil
	}
	root, sealedRoot, err := generateRoot(current.Cluster(), f.Founders)
	if err != nil {
		return nil, err
	}
	// The leader collects shares as after any election, which proves them usable.
	defer root.Destroy()
	epoch := state.CommitEpoch{Update: current.Tree().BuildGenesis(root), SealedRoot: sealedRoot}
	return &state.Genesis{Members: f.Founders, Epoch: epoch}, nil
}
