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
		Short: "Save the versions that were overwritten, deleted or expired during a user's hold",
		Long: "Save each version that a hold has kept to a file in a new directory. " + heldIndexName + " there gives the key, time,\n" +
			"headers and tags of each file. The files are plaintext, and no erasure reaches them. The user's current objects\n" +
			"are included only while the user is suspended; otherwise copy them with any S3 client.\n" +
			"It needs the hold and the read permission.",
		Example: "  shredstore hold export halina --output halina-held",
		Args:    cobra.ExactArgs(1),
	}
	directory := command.Flags().String("output", "", "directory to create")
	_ = command.MarkFlagRequired("output") // The flag exists.
	return clusterReport[heldExport]{
		fetch: func(cluster *client.Client, arguments []string) (heldExport, error) {
			return exportHeldVersions(command, cluster, arguments[0], *directory)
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

// listDistinctHeldVersions sorts by key and time. A hold keeps a version again each time that it leaves a record.
func listDistinctHeldVersions(ctx context.Context, cluster *client.Client, userID string) (versions []client.HeldVersion, _ error) {
	indexByIdentity := map[string]int{}
	// The kept versions precede a suspended user's live ones, so a second pass finds those that expired in between.
	for _, includesLive := range []bool{true, false} {
		for version, err := range cluster.ListHeldVersions(ctx, userID) {
			if err != nil {
				return nil, err
			} else if version.IsLive && !includesLive {
				break
			}
			identity := version.ID
			if !version.IsDamaged {
				identity = fmt.Sprintf("%q", []any{version.Key, version.VersionID, version.LastModified, version.ETag, version.Headers, version.Tags})
			}
			if index, isListed := indexByIdentity[identity]; !isListed {
				indexByIdentity[identity], versions = len(versions), append(versions, version)
			} else if versions[index].IsLive && !includesLive {
				versions[index] = version // It has expired since the first pass.
			}
		}
	}
	slices.SortFunc(versions, func(a, b client.HeldVersion) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), a.LastModified.Compare(b.LastModified))
	})
	return versions, nil
}

func exportHeldVersions(command *cobra.Command, cluster *client.Client, userID, directory string) (result heldExport, err error) {
	versions, err := listDistinctHeldVersions(command.Context(), cluster, userID)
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
		if err := saveHeldVersion(command.Context(), cluster, userID, version, filepath.Join(directory, fileName)); err != nil {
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

func saveHeldVersion(ctx context.Context, cluster *client.Client, userID string, version client.HeldVersion, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(cluster.WriteHeldVersion(ctx, userID, version, file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
