package erasure

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/internal/keyservice/timing"
	"github.com/harbornote/shredstore/receipt"
)

// ReportInterval is the longest time between the reports of a member.
const ReportInterval = 500 * time.Millisecond

const formerCopyProblem = "the former medium of its seal store still holds keys, so the node cosigns nothing; " +
	"destroy that medium, then run 'shredstore node confirm --destroyed'"

// Report is what a member periodically sends to the leader.
type Report struct {
	Replica    wire.ReplicaID    `json:"replica"`
	SigningKey receipt.PublicKey `json:"signing_key"`
	KeyIDs     []seal.KeyID      `json:"key_ids"`
	StoreType  receipt.StoreType `json:"store_type,omitempty"`
	// AwaitedSequence, if not zero, is the released sequence at which the member
	// can continue.
	AwaitedSequence uint64                `json:"awaited_sequence,omitempty"`
	Publish         *state.PublishSealKey `json:"publish,omitempty"`
	Cosign          *state.Cosign         `json:"cosign,omitempty"`
	// HasStoreFailure means that the last read-back of the seal store failed or timed out, so the
	// keys of KeyIDs may be only in memory.
	HasStoreFailure bool `json:"has_store_failure,omitempty"`
	// HasFormerCopy is the result of seal.Store.HasFormerCopy.
	HasFormerCopy bool `json:"has_former_copy,omitempty"`
	// WriteCount is the result of seal.Store.WriteCount.
	WriteCount uint64 `json:"write_count,omitempty"`
	// MirrorGeneration is the result of seal.Store.GetMirrorGeneration. It is zero below wire.ClusterVersion5.
	MirrorGeneration uint64 `json:"mirror_generation,omitempty"`
	// LeaseMark is the result of seal.Store.GetLeaseMark.
	LeaseMark uint8 `json:"lease_mark,omitempty"`
	// IsCatchingUp means that the member is in recovery or is loading its keys.
	IsCatchingUp bool `json:"is_catching_up,omitempty"`
	// WallTimeMillis is the member's clock.
	WallTimeMillis int64 `json:"wall_time_millis,omitempty"`
	// ExpiredPosition is the result of leases.FeedHistory.ObserveView.
	ExpiredPosition uint64 `json:"expired_position,omitempty"`
	// VerifiedMark is the end of the member's history, or zero unless the member knows that
	// the key nodes were not all rolled back.
	VerifiedMark state.HistoryPosition `json:"verified_mark,omitzero"`
	// IsHistoryRestricted means that the history is not verified. Without it, release 0.5.0 assumes that it is.
	IsHistoryRestricted bool `json:"is_history_restricted,omitempty"`
	// Problem is the failure that ended the member's step.
	Problem string `json:"problem,omitempty"`
}

// GetCommand returns the command that the leader must propose, or nil.
func (r *Report) GetCommand() state.Command {
	switch {
	case r.Publish != nil:
		return r.Publish
	case r.Cosign != nil:
		return r.Cosign
	}
	return nil
}

// Member performs one key node's part of seal rounds. Its only durable state is the
// seal store, so it resumes from any step after a crash.
type Member struct {
	Replica wire.ReplicaID
	Store   *seal.Store
	Clock   timing.Clock
	// RecordCheckpoint durably raises NodeRecord.CheckpointSize.
	RecordCheckpoint func(size uint64) error
	// GetSigningTime, if set, dates cosignatures instead of Clock.
	GetSigningTime func(*state.View) (time.Time, error)

	// isVerified is the outcome of the last read-back, which is repeated at verifyAt.
	isVerified bool
	verifyAt   time.Duration
}

// verifyStore reads the seal store back, and repairs it if it can.
func (m *Member) verifyStore() error {
	m.verifyAt = m.Clock.GetMonotonicTime() + ReportInterval/2
	err := m.Store.Verify()
	if m.isVerified = err == nil; err != nil {
		return fmt.Errorf("the seal store cannot be read back, so a restart may lose its keys: %w", err)
	}
	return nil
}

// Step advances the seal store as far as view allows. Every entry that view
// reflects must be committed and synced locally; an outdated view is safe.
// releasedSequence is the largest Leader.GetReleasedSequence seen by this replica.
func (m *Member) Step(view *state.View, releasedSequence uint64) Report {
	report := Report{SigningKey: GetSigningKey(m.Store)}
	step := memberStep{Member: m, view: view, self: view.FindParticipant(report.SigningKey), releasedSequence: releasedSequence, report: &report}
	if err := step.run(); err != nil {
		report.Problem = err.Error()
	}
	report.HasStoreFailure = !m.isVerified
	return m.completeReport(report)
}

// BuildFailureReport returns a report of failure without waiting for the store's medium.
func (m *Member) BuildFailureReport(failure error) Report {
	return m.completeReport(Report{SigningKey: GetSigningKey(m.Store), HasStoreFailure: true, Problem: failure.Error()})
}

func (m *Member) completeReport(report Report) Report {
	if report.HasFormerCopy = m.Store.HasFormerCopy(); report.HasFormerCopy {
		report.Problem = cmp.Or(report.Problem, formerCopyProblem)
	}
	report.Replica, report.StoreType, report.KeyIDs = m.Replica, m.Store.Type(), ListKeyIDs(m.Store)
	report.WriteCount, report.LeaseMark = m.Store.WriteCount(), m.Store.GetLeaseMark()
	report.WallTimeMillis = m.Clock.GetWallTime().UnixMilli()
	return report
}

type memberStep struct {
	*Member
	view             *state.View
	self             *state.Member
	releasedSequence uint64
	report           *Report
}

func (s *memberStep) run() error {
	if !s.isVerified || s.Clock.GetMonotonicTime() >= s.verifyAt {
		if err := s.verifyStore(); err != nil {
			return err
		}
	}
	// A replica records its own copies in its data directory.
	copiedWriteCount := s.view.GetCopiedWriteCount(s.report.SigningKey, s.Replica)
	if s.Store.WriteCount() <= copiedWriteCount && s.self != nil && !s.Store.HasFormerCopy() {
		if err := s.Store.RecordFormerCopy(copiedWriteCount); err != nil {
			return fmt.Errorf("record the copy of the seal store: %w", err)
		}
	}
	switch identity, _ := s.Store.Identity(); {
	case s.self == nil || s.view.Incarnation != identity.Incarnation:
		return nil
	case s.view.IsOutgoing(s.self):
		return s.approveReplacement()
	case s.Store.GetLeaseMark() < s.view.LeasePolicy.PeakMinutes:
		return s.finishChange("record gateway lease", s.Store.RaiseLeaseMark(s.view.LeasePolicy.PeakMinutes))
	}
	return s.rotateKey()
}

func (s *memberStep) rotateKey() error {
	keys := s.Store.ListKeys()
	checkpoint := seal.Checkpoint{Size: s.view.Round.Checkpoint.Size, Hash: s.view.Round.Checkpoint.RootHash}
	switch publishedIndex := slices.IndexFunc(keys, func(key seal.KeyInfo) bool { return key.ID == s.self.SealKeyID }); {
	case publishedIndex < 0 || s.self.HasUnusedSealKey():
		// Either the view is outdated, or the leader has the next move.
		return nil
	case s.Store.HasDamagedSlot():
		// The key to the current share is intact, so no epoch needs the damaged one.
		return s.finishChange("erase damaged slot", s.Store.EraseDamagedSlots())
	case publishedIndex < len(keys)-1:
		s.report.Publish = &state.PublishSealKey{
			SigningKey: s.report.SigningKey, Previous: s.self.SealKeyID, SealKey: keys[len(keys)-1].PublicKey,
		}
		return s.report.Publish.Sign(s.Store)
	case publishedIndex > 0:
		return s.destroyOlderKey(keys[0].ID)
	case keys[0].Checkpoint != checkpoint:
		return s.generateKey(checkpoint)
	default:
		// The only key was generated after this member applied the checkpoint.
		return s.cosignCheckpoint()
	}
}

func (s *memberStep) generateKey(checkpoint seal.Checkpoint) error {
	if err := s.RecordCheckpoint(checkpoint.Size); err != nil {
		return fmt.Errorf("record checkpoint of size %d: %w", checkpoint.Size, err)
	}
	_, err := s.Store.GenerateKey(checkpoint)
	return s.finishChange("generate seal key", err)
}

// finishChange takes the next step if the change succeeded and can be read back.
func (s *memberStep) finishChange(change string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", change, err)
	}
	if err := s.verifyStore(); err != nil {
		return err
	}
	return s.rotateKey()
}

// awaitRelease reports whether the key archive holds the command at sequence.
func (s *memberStep) awaitRelease(sequence uint64) bool {
	if sequence > s.releasedSequence {
		s.report.AwaitedSequence = sequence
	}
	return s.report.AwaitedSequence == 0
}

func (s *memberStep) destroyOlderKey(olderID seal.KeyID) error {
	if !s.awaitRelease(s.self.ShareSequence) {
		return nil
	}
	if err := s.verifyStore(); err != nil {
		return err
	}
	share, err := s.Store.OpenShare(s.view.SealedRoot)
	if err != nil {
		return fmt.Errorf("check share of epoch %d: %w", s.view.Epoch, err)
	}
	share.Value.Destroy()
	return s.finishChange("destroy seal key", s.Store.DestroyKey(olderID))
}

// approveReplacement destroys every seal key once an epoch needs none of them.
func (s *memberStep) approveReplacement() error {
	incoming := s.view.Members[s.view.Replacement.MemberIndex]
	if incoming.ShareSequence == 0 || !s.awaitRelease(incoming.ShareSequence) {
		return nil
	}
	if err := s.Store.EraseDamagedSlots(); err != nil {
		return fmt.Errorf("erase damaged slot: %w", err)
	}
	for _, keyID := range ListKeyIDs(s.Store) {
		if err := s.Store.DestroyKey(keyID); err != nil {
			return fmt.Errorf("destroy seal key: %w", err)
		}
	}
	return s.cosignCheckpoint()
}

func (s *memberStep) cosignCheckpoint() (err error) {
	if !s.view.AwaitsCosignature(s.self) {
		return nil
	}
	if err := s.verifyStore(); err != nil || s.Store.HasFormerCopy() {
		return err
	}
	signedAt := s.Clock.GetWallTime()
	if s.GetSigningTime != nil {
		if signedAt, err = s.GetSigningTime(s.view); err != nil {
			return err
		}
	}
	// Rounding up keeps the completion time from preceding the request time.
	cosignature, err := s.view.Round.Checkpoint.Cosign(s.self.Signer, s.Store, signedAt.Unix()+1)
	if err != nil {
		return fmt.Errorf("cosign checkpoint: %w", err)
	}
	s.report.Cosign = &state.Cosign{SigningKey: s.report.SigningKey, Cosignature: cosignature}
	return nil
}

// ShareRequest names a leader and the epoch whose root it opens.
type ShareRequest struct {
	Leader wire.NodeID `json:"leader"`
	Term   uint64      `json:"term"`
	Epoch  uint64      `json:"epoch"`
}

// ReleaseShare returns the share of store, which the caller must destroy, if
// request names the latest epoch of view and the leader and term that this
// member's replica follows.
func ReleaseShare(store *seal.Store, view *state.View, leader wire.NodeID, term uint64, request ShareRequest) (seal.Share, error) {
	expected := ShareRequest{Leader: leader, Term: term, Epoch: view.Epoch}
	if request != expected || view.SealedRoot == nil {
		return seal.Share{}, fmt.Errorf("share request %+v, expected %+v: %w", request, expected, wire.ErrStale)
	}
	return store.OpenShare(view.SealedRoot)
}

// GetSigningKey returns the public signing key of store, or zero if it is empty.
func GetSigningKey(store *seal.Store) (signingKey receipt.PublicKey) {
	identity, _ := store.Identity()
	copy(signingKey[:], identity.SigningKey)
	return signingKey
}

// ListKeyIDs returns the IDs of the seal keys of store, oldest first.
func ListKeyIDs(store *seal.Store) []seal.KeyID {
	var keyIDs []seal.KeyID
	for _, key := range store.ListKeys() {
		keyIDs = append(keyIDs, key.ID)
	}
	return keyIDs
}
