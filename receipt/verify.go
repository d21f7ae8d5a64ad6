package receipt

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	maxCachedCheckpoints = 4096
	// maxLogSize keeps the arithmetic of inclusion proofs within int64.
	maxLogSize = 1 << 53
)

// Result is what a valid receipt proves.
type Result struct {
	User         string    `json:"user"`
	Cluster      ClusterID `json:"cluster"`
	Existed      bool      `json:"existed"`
	RemovalEpoch uint64    `json:"removal_epoch"`
	RequestedAt  time.Time `json:"requested_at"`
	// HasOnlyTPMs means that every member so far has had a TPM seal store.
	HasOnlyTPMs bool `json:"only_tpms"`
	Attestation
}

// Verifier checks receipts against one trust file. It is safe for concurrent
// use, and checks the signatures of a checkpoint that many receipts share once.
type Verifier struct {
	trust *Trust

	mutex    sync.RWMutex
	verified map[Checkpoint]verifiedCheckpoint
	// verifiedChain is the last valid signer chain that was not a prefix of
	// its predecessor.
	verifiedChain []Link
}

type verifiedCheckpoint struct {
	cosignatures []Cosignature
	attestation  Attestation
}

// NewVerifier returns a verifier. trust must not be modified afterwards.
func NewVerifier(trust *Trust) *Verifier {
	return &Verifier{trust: trust, verified: map[Checkpoint]verifiedCheckpoint{}}
}

// VerifyJSON calls Parse, then Verify.
func (v *Verifier) VerifyJSON(data []byte) (Result, error) {
	parsed, err := Parse(data)
	if err != nil {
		return Result{}, err
	}
	return v.Verify(parsed)
}

// Verify checks a receipt. The caller must compare Result.User with the user
// that it expects, and check Result.Existed: the receipt of an ID that was never
// created proves that no data was erased.
func (v *Verifier) Verify(receipt *Receipt) (Result, error) {
	if receipt.Version != FormatVersion {
		return Result{}, fmt.Errorf("%w: receipt has version %d, expected %d", ErrMalformed, receipt.Version, FormatVersion)
	}
	attestation, err := v.VerifyCheckpoint(receipt.Checkpoint, receipt.SignerChain)
	if err != nil {
		return Result{}, err
	}
	if err := verifyInclusion(receipt); err != nil {
		return Result{}, err
	}
	members := slices.Clone(v.trust.Members)
	for _, link := range receipt.SignerChain {
		members = append(members, link.Members...)
	}
	return Result{
		HasOnlyTPMs: !slices.ContainsFunc(members, func(member Member) bool { return member.SealStore != StoreTPM }),
		User:        receipt.User, Cluster: v.trust.Cluster, Existed: receipt.Entry.Existed,
		RemovalEpoch: receipt.Entry.RemovalEpoch, RequestedAt: receipt.Entry.RequestedAt, Attestation: attestation,
	}, nil
}

func verifyInclusion(receipt *Receipt) error {
	removal, size := receipt.Entry, receipt.Checkpoint.Size
	if _, offset := removal.RequestedAt.Zone(); offset != 0 || removal.RequestedAt.Nanosecond()%int(time.Millisecond) != 0 {
		return fmt.Errorf("%w: requested_at %s is not a whole millisecond in UTC", ErrMalformed, removal.RequestedAt)
	}
	if ComputeSubject(receipt.Salt, receipt.User) != removal.Subject {
		return fmt.Errorf("%w: the user and salt do not hash to the entry's subject", ErrNotIncluded)
	}
	proof := make(tlog.RecordProof, len(receipt.Proof))
	for index, hash := range receipt.Proof {
		proof[index] = tlog.Hash(hash)
	}
	rootHash, leafHash := tlog.Hash(receipt.Checkpoint.RootHash), tlog.Hash(removal.toEntry().LeafHash())
	if size > maxLogSize || tlog.CheckRecord(proof, int64(size), rootHash, int64(removal.Index), leafHash) != nil {
		return fmt.Errorf("%w: the proof does not lead from entry %d to the checkpoint of size %d",
			ErrNotIncluded, removal.Index, size)
	}
	return nil
}

// VerifyCheckpoint checks that chain leads from the trusted members to the set
// that signed names, and that a majority of that set cosigned it.
func (v *Verifier) VerifyCheckpoint(signed SignedCheckpoint, chain []Link) (Attestation, error) {
	if err := v.checkCluster(signed.Checkpoint); err != nil {
		return Attestation{}, err
	}
	if err := v.verifyChain(chain); err != nil {
		return Attestation{}, err
	}
	members, minSize := v.getChainEnd(chain)
	if signed.MembersHash != members.Hash() || signed.Size < minSize {
		return Attestation{}, fmt.Errorf("%w: its %d links do not lead to the members of the checkpoint of size %d",
			ErrSignerChain, len(chain), signed.Size)
	}
	attestation, err := v.verifyCosignatures(signed, members)
	attestation.Signers = slices.Clone(attestation.Signers)
	return attestation, err
}

func (v *Verifier) verifyCosignatures(signed SignedCheckpoint, members MemberSet) (Attestation, error) {
	v.mutex.RLock()
	cached, exists := v.verified[signed.Checkpoint]
	v.mutex.RUnlock()
	if exists && slices.Equal(cached.cosignatures, signed.Cosignatures) {
		return cached.attestation, nil
	}
	attestation, err := members.verifyMajority(signed, v.trust.RequireTPM)
	if err != nil {
		return Attestation{}, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.verified) >= maxCachedCheckpoints {
		clear(v.verified)
	}
	v.verified[signed.Checkpoint] = verifiedCheckpoint{slices.Clone(signed.Cosignatures), attestation}
	return attestation, nil
}

func (v *Verifier) checkCluster(checkpoint Checkpoint) error {
	if checkpoint.Cluster != v.trust.Cluster {
		return fmt.Errorf("%w: the checkpoint is from cluster %s and the trust file from cluster %s",
			ErrWrongCluster, checkpoint.Cluster, v.trust.Cluster)
	}
	return nil
}

// getChainEnd returns the members after chain and the log size that approved them.
func (v *Verifier) getChainEnd(chain []Link) (MemberSet, uint64) {
	if len(chain) == 0 {
		return v.trust.Members, 0
	}
	last := chain[len(chain)-1]
	return last.Members, last.Checkpoint.Size
}

func (v *Verifier) verifyChain(chain []Link) error {
	v.mutex.RLock()
	verified := v.verifiedChain
	v.mutex.RUnlock()
	commonCount := 0
	for commonCount < min(len(chain), len(verified)) && chain[commonCount].isEqual(verified[commonCount]) {
		commonCount++
	}
	if commonCount == len(chain) {
		return nil
	}
	verified = slices.Clone(verified[:commonCount])
	for _, link := range chain[commonCount:] {
		if err := v.verifyLink(link, verified); err != nil {
			return fmt.Errorf("signer chain link %d: %w", len(verified), err)
		}
		link.Members, link.Checkpoint.Cosignatures = slices.Clone(link.Members), slices.Clone(link.Checkpoint.Cosignatures)
		verified = append(verified, link)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.verifiedChain = verified
	return nil
}

func (v *Verifier) verifyLink(link Link, earlierLinks []Link) error {
	if err := v.checkCluster(link.Checkpoint.Checkpoint); err != nil {
		return err
	}
	if err := link.Members.Validate(); err != nil {
		return err
	}
	approvers, previousSize := v.getChainEnd(earlierLinks)
	if link.Checkpoint.MembersHash != link.Members.Hash() || link.Checkpoint.Size <= previousSize {
		return fmt.Errorf("%w: the checkpoint of size %d names other members or does not follow size %d",
			ErrSignerChain, link.Checkpoint.Size, previousSize)
	}
	// The approval destroys the seal keys that open the roots of the earlier members.
	_, err := approvers.verifyMajority(link.Checkpoint, v.trust.RequireTPM)
	return err
}

func (l Link) isEqual(other Link) bool {
	return l.Checkpoint.Checkpoint == other.Checkpoint.Checkpoint && slices.Equal(l.Members, other.Members) &&
		slices.Equal(l.Checkpoint.Cosignatures, other.Checkpoint.Cosignatures)
}
