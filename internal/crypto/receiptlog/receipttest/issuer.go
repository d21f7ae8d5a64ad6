// Package receipttest issues deterministic receipts without a cluster.
package receipttest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/crypto/keytree"
	"github.com/harbornote/shredstore/internal/crypto/keytree/kvtest"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog"
	"github.com/harbornote/shredstore/receipt"
)

// Issuer simulates the receipt log and signing keys of five key nodes.
type Issuer struct {
	Trust *receipt.Trust
	Log   *receiptlog.Log
	// Now is the time of the next request or cosignature.
	Now         time.Time
	Members     receipt.MemberSet
	SignerChain []receipt.Link
	Checkpoints []receipt.SignedCheckpoint

	t     testing.TB
	seed  string
	store kvtest.Store
}

type signer ed25519.PrivateKey

func (s signer) Sign(message []byte) ([]byte, error) {
	return ed25519.Sign(ed25519.PrivateKey(s), message), nil
}

// NewIssuer returns an issuer whose cluster ID, keys and salts derive from seed.
func NewIssuer(t testing.TB, seed string) *Issuer {
	issuer := &Issuer{t: t, seed: seed, store: kvtest.NewStore(t), Now: time.Date(2027, 1, 4, 9, 30, 0, 250e6, time.UTC)}
	var err error
	issuer.Log, err = receiptlog.Open(issuer.store, 0)
	issuer.requireSuccess(err)
	for number := range 5 {
		issuer.Members = append(issuer.Members, issuer.NewMember(fmt.Sprintf("key-%d", number+1), receipt.StoreFile))
	}
	issuer.Trust = receipt.NewTrust(receipt.ClusterID(issuer.deriveBytes("cluster")), issuer.Members)
	return issuer
}

func (i *Issuer) requireSuccess(err error) {
	if err != nil {
		i.t.Fatal(err)
	}
}

func (i *Issuer) deriveBytes(label string) []byte {
	sum := sha256.Sum256([]byte(i.seed + "/" + label))
	return sum[:]
}

func (i *Issuer) deriveSigningKey(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(i.deriveBytes("member/" + name))
}

// DeriveSalt returns the salt of userID.
func (i *Issuer) DeriveSalt(userID string) receipt.Hash {
	return receipt.Hash(i.deriveBytes("salt/" + userID))
}

// NewMember returns a member for which the issuer can sign.
func (i *Issuer) NewMember(name string, storeType receipt.StoreType) receipt.Member {
	publicKey := i.deriveSigningKey(name)[ed25519.SeedSize:]
	return receipt.Member{Name: name, PublicKey: receipt.PublicKey(publicKey), SealStore: storeType}
}

func (i *Issuer) appendEntry(entry receipt.Entry) {
	key, value := i.Log.Append(entry)
	i.requireSuccess(i.store.Write([]keytree.Write{{Key: key, Value: value}}))
}

// AppendRequest logs and returns an erasure request.
func (i *Issuer) AppendRequest(userID string) receipt.Entry {
	entry := receipt.Entry{
		Kind: receipt.KindRequest, Subject: receipt.ComputeSubject(i.DeriveSalt(userID), userID),
		RequestedAtMillis: i.Now.UnixMilli(), Existed: true,
	}
	i.appendEntry(entry)
	return entry
}

// AppendRemoval logs the removal that follows request.
func (i *Issuer) AppendRemoval(request receipt.Entry) receipt.Removal {
	request.Kind, request.RemovalEpoch = receipt.KindRemoval, uint64(len(i.Checkpoints)+2)
	i.appendEntry(request)
	return receipt.NewRemoval(i.Log.Size()-1, request)
}

// Cosign returns the current checkpoint, cosigned by signers one second apart.
func (i *Issuer) Cosign(signers ...receipt.Member) receipt.SignedCheckpoint {
	return i.CosignCheckpoint(receipt.Checkpoint{
		Cluster: i.Trust.Cluster, Size: i.Log.Size(), RootHash: i.Log.RootHash(), MembersHash: i.Members.Hash(),
	}, signers...)
}

// CosignCheckpoint is Cosign for any checkpoint.
func (i *Issuer) CosignCheckpoint(checkpoint receipt.Checkpoint, signers ...receipt.Member) receipt.SignedCheckpoint {
	signed := receipt.SignedCheckpoint{Checkpoint: checkpoint}
	for index, member := range signers {
		cosignature, err := checkpoint.Cosign(member, signer(i.deriveSigningKey(member.Name)), i.Now.Unix()+int64(index)+1)
		i.requireSuccess(err)
		signed.Cosignatures = append(signed.Cosignatures, cosignature)
	}
	return signed
}

// CompleteRound adds a checkpoint that a bare majority cosigned.
func (i *Issuer) CompleteRound() {
	i.Checkpoints = append(i.Checkpoints, i.Cosign(i.Members[:i.Members.Majority()]...))
}

// ReplaceMember logs the replacement of the member at index and extends the chain.
func (i *Issuer) ReplaceMember(index int, replacement receipt.Member) {
	approvers := i.Members
	i.Members = slices.Clone(approvers)
	i.Members[index] = replacement
	i.appendEntry(receipt.Entry{Kind: receipt.KindMembership, Subject: i.Members.Hash()})
	i.SignerChain = append(i.SignerChain, receipt.Link{Members: i.Members, Checkpoint: i.Cosign(approvers[:approvers.Majority()]...)})
}

// EraseUser runs a whole erasure and returns its receipt.
func (i *Issuer) EraseUser(userID string) *receipt.Receipt {
	removal := i.AppendRemoval(i.AppendRequest(userID))
	i.CompleteRound()
	proof, err := i.Log.Prove(removal.Index, i.Log.Size())
	i.requireSuccess(err)
	return &receipt.Receipt{
		Version: receipt.FormatVersion, User: userID, Salt: i.DeriveSalt(userID), Entry: removal, Proof: proof,
		Checkpoint: i.Checkpoints[len(i.Checkpoints)-1], SignerChain: slices.Clone(i.SignerChain),
	}
}
