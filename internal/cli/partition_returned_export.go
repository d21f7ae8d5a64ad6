package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

// returnedIndexName lists the exported records, one JSON object to a line.
const returnedIndexName = "records.jsonl"

type returnedExport struct {
	RecordCount int   `json:"record_count"`
	SizeBytes   int64 `json:"size_bytes"`
	// RecoverableObjects counts the objects that were not exported because `recover` merges them.
	RecoverableObjects uint64 `json:"recoverable_objects"`
	// Failures describes each record that could not be read.
	Failures []string `json:"failures,omitempty"`
}

// exportedRecord is a line of the index.
type exportedRecord struct {
	User    string `json:"user"`
	Replica string `json:"replica"`
	// File holds the content of a version.
	File string `json:"file,omitempty"`
	client.ReturnedRecord
}

// returnedRecordRef is a client.ReturnedRecordRef and the ID of its replica.
type returnedRecordRef struct {
	replicaID string
	client.ReturnedRecordRef
}

func newReturnedExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [ID...] --output DIRECTORY",
		Short: "Save the returned objects that recover has to leave",
		Long: "Compare the returned replicas with the cluster, and save what the given replicas, or all, have of each object that\n" +
			"`partition returned recover` cannot merge. " + returnedIndexName + " in the new directory describes each version, deletion and\n" +
			"bucket setting. The files are plaintext, and no erasure reaches them. Erased users are left out.\n" +
			"It needs the admin, the hold and the read permission.",
		Example: "  shredstore partition returned export --output returned-objects",
	}
	directory := command.Flags().String("output", "", "directory to create")
	_ = command.MarkFlagRequired("output") // The flag exists.
	return clusterReport[returnedExport]{
		fetch: func(cluster *client.Client, ids []string) (returnedExport, error) {
			return exportReturnedRecords(command, cluster, ids, *directory)
		},
		printText: func(output io.Writer, result returnedExport) {
			for _, failure := range result.Failures {
				fmt.Fprintln(output, failure)
			}
			fmt.Fprintf(output, "Saved %d records (%s) in %s\n", result.RecordCount, formatByteCount(result.SizeBytes), *directory)
			if result.RecoverableObjects > 0 {
				fmt.Fprintf(output, "`shredstore partition returned recover` merges %d other objects\n", result.RecoverableObjects)
			}
		},
		checkResult: func(result returnedExport) error {
			if len(result.Failures) > 0 {
				return fmt.Errorf("%d records could not be saved", len(result.Failures))
			}
			return nil
		},
	}.attachTo(command)
}

// listLeftRecords returns the records of the objects that a new comparison leaves, and that comparison's result.
func listLeftRecords(command *cobra.Command, cluster *client.Client, requestedIDs []string) (refs []returnedRecordRef, result client.BackupResult, _ error) {
	listed, err := cluster.ListReturnedReplicas(command.Context())
	if err != nil {
		return nil, result, err
	}
	ids, err := selectReturnedIDs(listed.Replicas, requestedIDs)
	if err != nil || len(ids) == 0 {
		return nil, result, err
	}
	job, err := runBackupJob(command, cluster, client.BackupRequest{Operation: client.BackupRestore, FromReturned: true, DryRun: true})
	if err != nil && !job.Result.HasComparedAll {
		return nil, result, err
	} else if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "The comparison says: %s\n", err)
	}
	for _, id := range ids {
		for ref, err := range cluster.ListReturnedRecords(command.Context(), id, job.ID) {
			if err != nil {
				return nil, result, err
			}
			refs = append(refs, returnedRecordRef{id, ref})
		}
	}
	return refs, job.Result, nil
}

func exportReturnedRecords(command *cobra.Command, cluster *client.Client, ids []string, directory string) (result returnedExport, _ error) {
	if _, err := os.Lstat(directory); err == nil {
		return result, fmt.Errorf("output directory %q: %w", directory, os.ErrExist)
	}
	refs, compared, err := listLeftRecords(command, cluster, ids)
	if err != nil {
		return result, err
	}
	owners := map[string]string{}
	for _, ref := range refs {
		owners[ref.StorageID] = ""
	}
	if owners, err = cluster.FindOwners(command.Context(), slices.Collect(maps.Keys(owners))); err != nil {
		return result, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return result, err
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	var index bytes.Buffer
	isExported := map[string]bool{}
	result.RecoverableObjects = compared.RestoredObjects
	for number, ref := range refs {
		progress.Update("Read %d of %d records", number, len(refs))
		// A key may be no valid file name, so the index maps one to the other.
		line := exportedRecord{User: owners[ref.StorageID], Replica: ref.replicaID, File: fmt.Sprintf("%08d", result.RecordCount+1)}
		if line.User == "" {
			continue // The user has been erased.
		}
		isNew, err := saveReturnedRecord(command.Context(), cluster, &line, ref.Position, directory, isExported)
		switch {
		case command.Context().Err() != nil, errors.Is(err, syscall.ENOSPC), isAccessDenied(err):
			_ = os.Remove(directory) // Only an empty one is removed, so that the command can be repeated.
			return result, errors.Join(err, command.Context().Err())
		case err != nil:
			result.Failures = append(result.Failures, fmt.Sprintf("the record of user %q at %s in %s: %v", line.User, ref.Position, ref.replicaID, err))
		case isNew:
			_ = json.NewEncoder(&index).Encode(line) // The type is encodable, and a buffer cannot fail.
			if result.RecordCount++; line.File != "" {
				result.SizeBytes += line.Version.SizeBytes
			}
		}
	}
	return result, os.WriteFile(filepath.Join(directory, returnedIndexName), index.Bytes(), 0o600)
}

func isAccessDenied(err error) bool {
	response, isResponse := errors.AsType[*client.Error](err)
	return isResponse && response.Code == "AccessDenied"
}

// saveReturnedRecord completes line, and reports whether it differs from the cluster and from those in isExported. Only such a version gets a file.
func saveReturnedRecord(ctx context.Context, cluster *client.Client, line *exportedRecord, position, directory string, isExported map[string]bool) (isNew bool, _ error) {
	path := filepath.Join(directory, line.File)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return false, err
	}
	line.ReturnedRecord, err = cluster.ReadReturnedRecord(ctx, line.Replica, line.User, position, file)
	err = errors.Join(err, file.Sync(), file.Close())
	version := &line.Version
	identity := fmt.Sprintf("%q", []any{line.User, line.Kind, line.Settings, version.Key, version.VersionID, version.LastModified, version.ETag, version.Headers, version.Tags})
	if isNew = err == nil && line.Kind != client.ReturnedNothing && !isExported[identity]; isNew {
		isExported[identity] = true
	}
	if isNew && (line.Kind == client.ReturnedVersion || line.Kind == client.ReturnedHeldVersion) {
		return true, nil
	}
	line.File = ""
	return isNew, errors.Join(err, os.Remove(path))
}
