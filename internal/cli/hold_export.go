package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/cli/console"
)

// heldIndexName lists the exported versions, one JSON object to a line.
const heldIndexName = "versions.jsonl"

type heldExport struct {
	VersionCount int   `json:"version_count"`
	SizeBytes    int64 `json:"size_bytes"`
	// Failures describes each version whose content could not be read.
	Failures []string `json:"failures,omitempty"`
}

func newHoldExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export ID --output DIRECTORY",
		Short: "Save a held user's versions, those that were overwritten, deleted or expired included",
		Long: "Save each version of a held or suspended user to a file in a new directory. " + heldIndexName + " there gives the key, time,\n" +
			"headers and tags of each file, and marks the live ones. The files are plaintext, and no erasure reaches them.\n" +
			"It needs the hold and the read permission.",
		Example: "  shredstore hold export halina --output halina-held",
		Args:    cobra.ExactArgs(1),
	}
	directory := command.Flags().String("output", "", "directory to create")
	_ = command.MarkFlagRequired("output") // The flag exists.
	isKeptOnly := command.Flags().Bool("kept-only", false, "leave out the versions that S3 clients can still read")
	return clusterReport[heldExport]{
		fetch: func(cluster *client.Client, arguments []string) (heldExport, error) {
			exporter := &heldExporter{cluster: cluster, userID: arguments[0], isKeptOnly: *isKeptOnly}
			return exporter.exportVersions(command, *directory)
		},
		printText: func(output io.Writer, result heldExport) {
			for _, failure := range result.Failures {
				fmt.Fprintln(output, failure)
			}
			fmt.Fprintf(output, "Saved %d versions (%s) in %s\n", result.VersionCount, formatByteCount(result.SizeBytes), *directory)
		},
		checkResult: func(result heldExport) error {
			if len(result.Failures) > 0 {
				return fmt.Errorf("%d versions could not be saved", len(result.Failures))
			}
			return nil
		},
	}.attachTo(command)
}

// heldExporter saves the versions of one user.
type heldExporter struct {
	cluster    *client.Client
	userID     string
	isKeptOnly bool
	// relisted holds the versions of the last listing that followed the replacement of a live one, by identity.
	relisted map[string]client.HeldVersion
}

// getIdentity is the same for all copies of a version. A hold keeps a version again each time that it leaves a record.
func getIdentity(version client.HeldVersion) string {
	if version.IsDamaged {
		return version.ID
	}
	return fmt.Sprintf("%q", []any{version.Key, version.VersionID, version.LastModified, version.ETag, version.Headers, version.Tags})
}

// listDistinctVersions sorts by key and time.
func (e *heldExporter) listDistinctVersions(ctx context.Context) (versions []client.HeldVersion, _ error) {
	listVersions, indexByIdentity := e.cluster.ListAllHeldVersions, map[string]int{}
	if e.isKeptOnly {
		listVersions = e.cluster.ListHeldVersions
	}
	// The kept versions precede the live ones, so a second pass finds those that were replaced or expired in between.
	for range 2 {
		for version, err := range listVersions(ctx, e.userID) {
			if err != nil {
				return nil, err
			}
			identity := getIdentity(version)
			if index, isListed := indexByIdentity[identity]; !isListed {
				indexByIdentity[identity], versions = len(versions), append(versions, version)
			} else if versions[index].IsLive && !version.IsLive {
				versions[index] = version
			}
		}
	}
	slices.SortFunc(versions, func(a, b client.HeldVersion) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), a.LastModified.Compare(b.LastModified))
	})
	return versions, nil
}

func (e *heldExporter) exportVersions(command *cobra.Command, directory string) (result heldExport, err error) {
	versions, err := e.listDistinctVersions(command.Context())
	if errors.Is(err, client.ErrInvalid) && !e.isKeptOnly {
		e.isKeptOnly = true
		if versions, err = e.listDistinctVersions(command.Context()); err == nil {
			fmt.Fprintln(command.ErrOrStderr(), "Before cluster version 5 the export lacks the versions that S3 clients can read. Copy those with an S3 client.")
		}
	}
	if err != nil {
		return result, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return result, err
	}
	progress := console.NewProgressLine(command)
	defer progress.Clear()
	var index bytes.Buffer
	for number, version := range versions {
		// A key may be no valid file name, so the index maps one to the other.
		fileName := fmt.Sprintf("%08d", number+1)
		if version.IsDamaged {
			result.Failures = append(result.Failures, fmt.Sprintf("held version %s is damaged on every replica; see `shredstore damage list`", version.ID))
			continue
		}
		if err := e.saveVersion(command.Context(), version, filepath.Join(directory, fileName)); err != nil {
			if command.Context().Err() != nil || errors.Is(err, syscall.ENOSPC) {
				return result, err
			}
			result.Failures = append(result.Failures, fmt.Sprintf("%q of %s: %v", version.Key, version.LastModified.Format(time.RFC3339), err))
			continue
		}
		_ = json.NewEncoder(&index).Encode(struct { // The type is encodable, and a buffer cannot fail.
			File string `json:"file"`
			client.HeldVersion
		}{fileName, version})
		result.VersionCount, result.SizeBytes = result.VersionCount+1, result.SizeBytes+version.SizeBytes
		progress.Update("Saved %d of %d versions", result.VersionCount, len(versions))
	}
	return result, os.WriteFile(filepath.Join(directory, heldIndexName), index.Bytes(), 0o600)
}

// saveVersion falls back on the copy that the hold has kept if version was live, and has been replaced.
func (e *heldExporter) saveVersion(ctx context.Context, version client.HeldVersion, path string) error {
	err := e.writeFile(ctx, version, path)
	if !version.IsLive || !errors.Is(err, client.ErrNotFound) {
		return err
	}
	identity := getIdentity(version)
	if kept, isListed := e.relisted[identity]; !isListed || kept.ID == version.ID {
		versions, listErr := e.listDistinctVersions(ctx)
		if listErr != nil {
			return listErr
		}
		e.relisted = make(map[string]client.HeldVersion, len(versions))
		for _, listed := range versions {
			e.relisted[getIdentity(listed)] = listed
		}
	}
	if kept, isListed := e.relisted[identity]; isListed && kept.ID != version.ID {
		return e.writeFile(ctx, kept, path)
	}
	return err
}

func (e *heldExporter) writeFile(ctx context.Context, version client.HeldVersion, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(e.cluster.WriteHeldVersion(ctx, e.userID, version, file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
