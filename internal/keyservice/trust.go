package keyservice

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/pki"
	"github.com/harbornote/shredstore/internal/keyservice/database"
	"github.com/harbornote/shredstore/internal/keyservice/membership"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// trustInterval bounds how long a replaced node is trusted after its last vote.
const trustInterval = time.Second

// followTrust keeps the endpoint current with the replica's state.
func (r *replica) followTrust(ctx context.Context) error {
	for {
		changed := r.machine.controlChanged.Subscribe()
		r.publishTrust(ctx, r.machine.getView())
		if !waitForEvent(ctx, trustInterval, changed) {
			return nil
		}
	}
}

// publishTrust tells the endpoint which peers view accepts: the cluster version,
// the members, the authority and the removed nodes.
func (n *node) publishTrust(ctx context.Context, view *state.View) {
	n.Endpoint.RaiseClusterVersion(view.Version)
	if view.Incarnation == 0 {
		return
	}
	var peers []wire.NodeID
	for _, peer := range n.record.Get().Peers {
		peers = append(peers, peer.ID())
	}
	credentials := n.Endpoint.GetCredentials()
	// The members come first, since they may so far be known only by generation 0.
	credentials.SetMembership(pki.Membership{
		Incarnation: view.Incarnation, Sequence: view.Mark.Sequence,
		Trust:       *receipt.NewTrust(receipt.ClusterID(n.Settings.ClusterID), view.InitialSigners),
		SignerChain: view.SignerChain, Members: listTrustedMembers(view, peers),
		RetiredKeys: view.RetiredKeys, RemovedNodes: view.Credentials.RemovedNodes,
	})
	if view.Credentials.Authorities.GetGeneration() > credentials.GetTrust().GetGeneration() {
		n.reportProblem(ctx, "adopt the authority", credentials.ExtendAuthorities(view.Credentials.Authorities))
	}
}

// listTrustedMembers returns the participants, and the last signer of each of
// peers that has departed, which is listed only while it votes.
func listTrustedMembers(view *state.View, peers []wire.NodeID) (members receipt.MemberSet) {
	for _, member := range view.ListParticipants() {
		members = append(members, member.Signer)
	}
	for _, peer := range peers {
		if !membership.HasDeparted(view, peer) {
			continue
		}
		signers := slices.Clone(view.InitialSigners)
		for _, link := range view.SignerChain {
			signers = append(signers, link.Members...)
		}
		slices.Reverse(signers)
		if index := slices.IndexFunc(signers, func(signer receipt.Member) bool { return wire.NewNodeID(signer.Name) == peer }); index >= 0 {
			members = append(members, signers[index])
		}
	}
	return members
}

// listRevokedKeys returns the signing keys of the former members that vote in neither group.
func (t *term) listRevokedKeys() []receipt.PublicKey {
	view, group := t.state.View(), t.logic.GetGroupStatus()
	var voters []wire.NodeID
	for _, voter := range slices.Concat(group.Voters, group.ControllerVoters) {
		voters = append(voters, voter.Node())
	}
	current := pki.Membership{Members: listTrustedMembers(view, voters), RetiredKeys: view.RetiredKeys}
	return current.ListRevokedKeys()
}

// publishRecoveredTrust lets the nodes of a recovery recognize each other before
// they have a replica, from the state that Recover wrote.
func (n *node) publishRecoveredTrust(ctx context.Context) error {
	record := n.record.Get()
	if record.Replica != 0 || record.Origin == (membership.Origin{}) {
		return nil
	}
	opened, err := database.Open(database.Config{
		ParentDirectory: filepath.Join(n.DataDirectory, record.Directory), Logger: n.Logger, OnCorruption: func(error) {}, CachedUserCount: 1,
		FS: n.FS, Exit: n.Exit,
	})
	if err != nil {
		return err
	}
	defer opened.Close()
	view, err := state.ReadView(opened)
	if err == nil {
		n.publishTrust(ctx, view)
	}
	return err
}
