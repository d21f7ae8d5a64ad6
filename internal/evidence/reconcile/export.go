// Package reconcile implements the auditor's workflow: it exports receipts with
// the signed log, and checks an export offline against a list of closed accounts.
//
// An export stores each receipt as its user ID and salt. The complete log and
// its checkpoints supply the other fields and replace the inclusion proofs.
//
// The operator's statement explains only the time that its schedules and holds cover. An account is unexplained if
// more than the deadline is left uncovered between its closure and its receipt, its last cancellation or the export.
// So is a held account whose erasure nobody requested, and one whose request was cancelled before its closure.
package reconcile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/receipt"
)

// The files of an export.
const (
	receiptsFileName     = "receipts.jsonl"
	fullReceiptsFileName = "full-receipts.jsonl"
	schedulesFileName    = "schedules.jsonl"
	logFileName          = "log.bin"
	checkpointsFileName  = "checkpoints.jsonl"
	signerChainFileName  = "signer-chain.jsonl"
	// CheckpointFileName holds the newest checkpoint, for the next audit.
	CheckpointFileName = "checkpoint.txt"
)

// Source is the part of client.Client that Export uses.
type Source interface {
	GetSalts(ctx context.Context, userIDs []string) ([]client.UserSalt, error)
	GetErasures(ctx context.Context, request client.ReceiptsRequest, wait time.Duration) ([]client.ErasureStatus, error)
	GetSchedules(ctx context.Context, userIDs ...string) ([]client.Schedule, error)
	ListCheckpoints(ctx context.Context, afterSize uint64) (client.CheckpointsResponse, error)
	ReadLogEntries(ctx context.Context, start uint64) (client.LogEntriesResponse, error)
}

// Progress receives a description of the work done so far, as for fmt.Printf.
// It must be safe for concurrent use.
type Progress func(format string, arguments ...any)

// ExportConfig holds the parameters of Export.
type ExportConfig struct {
	Source  Source
	UserIDs []string
	// Directory must not exist, or be empty.
	Directory string
	// IncludesFullReceipts adds a file of self-contained receipts.
	IncludesFullReceipts bool
	ReportProgress       Progress
}

// ExportSummary counts the contents of an export.
type ExportSummary struct {
	// ErasureCount is the number of listed users whose erasure was requested.
	ErasureCount    int    `json:"erasures"`
	CheckpointCount int    `json:"checkpoints"`
	LogSize         uint64 `json:"log_size"`
	// Warning says why the unsigned schedules are absent. The signed evidence is complete.
	Warning string `json:"warning,omitempty"`
}

type exporter struct {
	ExportConfig
	summary     ExportSummary
	signerChain []receipt.Link
	newest      receipt.SignedCheckpoint
}

// Export writes an export directory. After an error the directory is unchanged.
func Export(ctx context.Context, config ExportConfig) (ExportSummary, error) {
	directory := filepath.Clean(config.Directory)
	if existing, _ := os.ReadDir(directory); len(existing) > 0 {
		return ExportSummary{}, fmt.Errorf("output directory %s is not empty", directory)
	}
	temporary, err := os.MkdirTemp(filepath.Dir(directory), filepath.Base(directory)+".partial-")
	if err != nil {
		return ExportSummary{}, err
	}
	defer os.RemoveAll(temporary)
	e := &exporter{ExportConfig: config}
	// The cluster keeps running, so each file must cover those written before it.
	for _, file := range []struct {
		name  string
		write func(context.Context, io.Writer) error
	}{
		{schedulesFileName, e.writeSchedules},
		{fullReceiptsFileName, e.writeFullReceipts},
		{receiptsFileName, e.writeSalts},
		{checkpointsFileName, e.writeCheckpoints},
		{signerChainFileName, e.writeSignerChain},
		{CheckpointFileName, e.writeNewestCheckpoint},
		{logFileName, e.writeLog},
	} {
		if file.name == fullReceiptsFileName && !config.IncludesFullReceipts {
			continue
		}
		path := filepath.Join(temporary, file.name)
		err := writeFile(ctx, path, file.write)
		if errors.Is(err, errSchedulesUnavailable) {
			e.summary.Warning, err = err.Error(), os.Remove(path)
		}
		if err != nil {
			return ExportSummary{}, fmt.Errorf("export %s: %w", file.name, err)
		}
	}
	// Unlike os.Rename, the system call replaces an empty directory.
	if err := syscall.Rename(temporary, directory); err != nil {
		return ExportSummary{}, fmt.Errorf("create %s: %w", directory, err)
	}
	return e.summary, nil
}

func writeFile(ctx context.Context, path string, write func(context.Context, io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(ctx, buffered), buffered.Flush(), file.Sync(), file.Close())
}

func writeLines[T any](output io.Writer, values ...T) error {
	encoder := json.NewEncoder(output)
	for _, value := range values {
		if err := encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) writeSalts(ctx context.Context, output io.Writer) error {
	for batch := range slices.Chunk(e.UserIDs, client.MaxBatchUsers) {
		salts, err := e.Source.GetSalts(ctx, batch)
		if err != nil {
			return err
		}
		if err := writeLines(output, salts...); err != nil {
			return err
		}
		e.summary.ErasureCount += len(salts)
		e.ReportProgress("Exported %d of %d users", e.summary.ErasureCount, len(e.UserIDs))
	}
	return nil
}

func (e *exporter) writeFullReceipts(ctx context.Context, output io.Writer) error {
	userCount := 0
	for batch := range slices.Chunk(e.UserIDs, client.MaxBatchReceipts) {
		statuses, err := e.Source.GetErasures(ctx, client.ReceiptsRequest{Users: batch}, 0)
		if err != nil {
			return err
		}
		for _, status := range statuses {
			if status.State != client.ErasureComplete {
				continue
			}
			if err := writeLines(output, status.Receipt); err != nil {
				return err
			}
		}
		userCount += len(batch)
		e.ReportProgress("Exported full receipts for %d of %d users", userCount, len(e.UserIDs))
	}
	return nil
}

func (e *exporter) writeCheckpoints(ctx context.Context, output io.Writer) error {
	for {
		page, err := e.Source.ListCheckpoints(ctx, e.newest.Size)
		if err != nil || len(page.Checkpoints) == 0 {
			return err
		}
		if err := writeLines(output, page.Checkpoints...); err != nil {
			return err
		}
		e.newest, e.signerChain = page.Checkpoints[len(page.Checkpoints)-1], page.SignerChain
		e.summary.CheckpointCount += len(page.Checkpoints)
		e.ReportProgress("Exported %d checkpoints", e.summary.CheckpointCount)
	}
}

func (e *exporter) writeSignerChain(_ context.Context, output io.Writer) error {
	return writeLines(output, e.signerChain...)
}

func (e *exporter) writeNewestCheckpoint(_ context.Context, output io.Writer) error {
	_, err := io.WriteString(output, e.newest.String())
	return err
}

func (e *exporter) writeLog(ctx context.Context, output io.Writer) error {
	for targetSize := uint64(math.MaxUint64); e.summary.LogSize < targetSize; {
		page, err := e.Source.ReadLogEntries(ctx, e.summary.LogSize)
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if _, err := output.Write(page.Entries); err != nil {
			return err
		}
		targetSize = min(targetSize, page.Size)
		e.summary.LogSize += uint64(len(page.Entries) / receipt.EntryBytes)
		e.ReportProgress("Exported %d of %d log entries", e.summary.LogSize, targetSize)
	}
	return nil
}
