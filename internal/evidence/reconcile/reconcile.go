package reconcile

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sort"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/crypto/receiptlog"
	"github.com/harbornote/shredstore/receipt"
)

// progressStep is the number of lines or entries between progress reports.
const progressStep = 1 << 14

// ErrInconsistent means that the exported log contradicts a checkpoint.
var ErrInconsistent = errors.New("log is inconsistent with a checkpoint")

// Config holds the parameters of Reconcile.
type Config struct {
	// Directory is the output of Export. It is not trusted.
	Directory string
	Trust     *receipt.Trust
	// UserIDs are the distinct closed accounts.
	UserIDs []string
	// ListName says where UserIDs came from.
	ListName string
	// ClosedAtMillis is nil, or has the closure time of each of UserIDs.
	ClosedAtMillis []int64
	// ClosureSpanMillis is nil, or idlist.List.ClosureSpanMillis.
	ClosureSpanMillis []int32
	// Earlier is a checkpoint that the auditor saved, which the signed log must
	// extend. It may be zero.
	Earlier receipt.Checkpoint
	// Deadline is the longest time from closure or request to completion that is not late.
	Deadline time.Duration
	// AllowsUnknown means that the receipt of an ID that was never a user is no exception.
	AllowsUnknown  bool
	ReportProgress Progress
}

type reconciler struct {
	Config
	verifier    *receipt.Verifier
	signerChain []receipt.Link
	subjects    subjectTable
	report      *Report

	log         *bufio.Reader
	frontier    receiptlog.Frontier
	membersHash receipt.Hash
	// unsignedUsers and unsignedRemovalCount cover the removals since the last checkpoint.
	unsignedUsers        []int32
	unsignedRemovalCount uint64
}

// Reconcile verifies every entry and checkpoint of an export and classifies each
// listed user. It reads the log once, and its memory use depends only on the
// number of listed users. An export that fails verification yields no report.
func Reconcile(ctx context.Context, config Config) (*Report, error) {
	logFile, err := os.Open(filepath.Join(config.Directory, logFileName))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	r := &reconciler{
		Config: config, verifier: receipt.NewVerifier(config.Trust), membersHash: config.Trust.Members.Hash(),
		report: newReport(config), log: bufio.NewReader(logFile),
	}
	err = readLines(ctx, r.Config, signerChainFileName, func(link receipt.Link) error {
		r.signerChain = append(r.signerChain, link)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := r.loadUserFiles(ctx); err != nil {
		return nil, err
	}
	if err := r.verifyLog(ctx); err != nil {
		return nil, err
	}
	r.report.countStatuses()
	return r.report, nil
}

func readLines[T any](ctx context.Context, config Config, fileName string, visit func(T) error) error {
	file, err := os.Open(filepath.Join(config.Directory, fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lineNumber := 0
	for err == nil && lines.Scan() {
		if lineNumber++; lineNumber%progressStep == 0 {
			config.ReportProgress("Read %d lines of %s", lineNumber, fileName)
		}
		var value T
		if err = errors.Join(ctx.Err(), json.Unmarshal(lines.Bytes(), &value)); err == nil {
			err = visit(value)
		}
	}
	if err = errors.Join(err, lines.Err()); err != nil {
		return fmt.Errorf("%s, line %d: %w", file.Name(), lineNumber, err)
	}
	return nil
}

func (r *reconciler) loadUserFiles(ctx context.Context) error {
	userIndexes := make(map[string]int32, len(r.UserIDs))
	for index, userID := range r.UserIDs {
		userIndexes[userID] = int32(index)
	}
	statementsErr := make(chan error)
	go func() { statementsErr <- r.loadStatements(ctx, userIndexes) }()
	err := r.loadSubjects(ctx, userIndexes)
	return cmp.Or(err, <-statementsErr)
}

// loadSubjects needs no trust in the salts: a wrong salt matches no log entry.
func (r *reconciler) loadSubjects(ctx context.Context, userIndexes map[string]int32) error {
	r.subjects = newSubjectTable(len(r.UserIDs))
	return readLines(ctx, r.Config, receiptsFileName, func(line client.UserSalt) error {
		if index, isListed := userIndexes[line.User]; isListed {
			r.subjects.addSubject(index, receipt.ComputeSubject(line.Salt, line.User))
		}
		return nil
	})
}

func (r *reconciler) verifyLog(ctx context.Context) error {
	if err := readLines(ctx, r.Config, checkpointsFileName, r.verifyCheckpoint); err != nil {
		return err
	}
	if signedSize := r.report.Summary.SignedLogSize; signedSize < r.Earlier.Size {
		return fmt.Errorf("%w: the signed log has %d entries and the earlier checkpoint has %d",
			ErrInconsistent, signedSize, r.Earlier.Size)
	}
	// Entries after the last checkpoint can only make a user pending.
	for {
		if err := r.readEntry(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *reconciler) verifyCheckpoint(signed receipt.SignedCheckpoint) error {
	linkCount := sort.Search(len(r.signerChain), func(index int) bool { return r.signerChain[index].Checkpoint.Size > signed.Size })
	attestation, err := r.verifier.VerifyCheckpoint(signed, r.signerChain[:linkCount])
	if err != nil {
		return err
	}
	for r.frontier.Size() < signed.Size {
		if err := r.readEntry(); err != nil {
			return err
		}
	}
	if r.frontier.Size() != signed.Size || r.frontier.RootHash() != signed.RootHash || r.membersHash != signed.MembersHash {
		return fmt.Errorf("%w: the first %d entries of %s do not match the checkpoint of size %d",
			ErrInconsistent, r.frontier.Size(), logFileName, signed.Size)
	}
	for _, index := range r.unsignedUsers {
		r.report.erasures[index].isComplete = true
		r.report.erasures[index].completedAtMillis = attestation.CompletedAt.UnixMilli()
	}
	r.report.Summary.LogReceiptCount += r.unsignedRemovalCount
	r.report.Summary.SignedLogSize, r.report.Summary.CheckpointAt = signed.Size, attestation.CompletedAt.UTC()
	r.unsignedUsers, r.unsignedRemovalCount = r.unsignedUsers[:0], 0
	return nil
}

// readEntry consumes the next log entry, or returns an error that matches io.EOF.
func (r *reconciler) readEntry() error {
	data, err := r.log.Peek(receipt.EntryBytes)
	var entry receipt.Entry
	if len(data) > 0 {
		entry, err = receipt.ParseEntry(data)
	}
	if err != nil {
		return fmt.Errorf("read entry %d of %s: %w", r.frontier.Size(), logFileName, err)
	}
	_, _ = r.log.Discard(len(data)) // Peek has buffered these bytes.
	r.frontier.Append(entry)
	size := r.frontier.Size()
	if size == r.Earlier.Size && r.frontier.RootHash() != r.Earlier.RootHash {
		return fmt.Errorf("%w: the first %d entries differ from those of the earlier checkpoint", ErrInconsistent, size)
	}
	if size%progressStep == 0 {
		r.ReportProgress("Verified %d log entries", size)
	}
	r.recordEntry(entry)
	return nil
}

func (r *reconciler) recordEntry(entry receipt.Entry) {
	switch entry.Kind {
	case receipt.KindMembership:
		r.membersHash = entry.Subject
		return
	case receipt.KindRequest:
		r.report.Summary.LogRequestCount++
	case receipt.KindRemoval:
		r.unsignedRemovalCount++
	}
	userIndex, isListed := r.subjects.findUser(entry.Subject)
	if !isListed {
		return
	}
	state := &r.report.erasures[userIndex]
	if !state.isRequested {
		state.isRequested, state.requestedAtMillis, state.existed = true, entry.RequestedAtMillis, entry.Existed
	}
	if entry.Kind == receipt.KindRemoval && !state.isComplete {
		r.unsignedUsers = append(r.unsignedUsers, userIndex)
	}
}
