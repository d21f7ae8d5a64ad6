package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// idLayout formats a job's submission time as its ID. IDs sort by time.
	idLayout             = "20060102T150405.000Z"
	manifestPrefix       = "backups/"
	documentSuffix       = ".json"
	progressManifestName = "checkpoint.json"
	manifestTagLabel     = "backup manifest"
)

var errForeignBackup = fmt.Errorf("each cluster needs its own repository: %w", wire.ErrCorrupt)

// Manifest describes a finished backup, which it is written after, or the progress manifest
// of an unfinished one.
type Manifest struct {
	ID           string         `json:"id"`
	ClusterID    wire.ClusterID `json:"cluster_id"`
	TotalBytes   int64          `json:"total_bytes"`
	WrittenBytes int64          `json:"written_bytes"`
	// StartedAt is the SubmittedAt of the backup's job.
	StartedAt time.Time `json:"started_at,omitzero"`
	// FinishedAt follows the copying of every user. Releases up to 0.5.0 wrote none.
	FinishedAt time.Time `json:"finished_at,omitzero"`
	// Only a restore point has RoundID, the round that began at StartedAt, and BaseID, the newest backup then.
	RoundID string `json:"round_id,omitempty"`
	BaseID  string `json:"base_id,omitempty"`
	// Repository is the location to which a restore point was written. Release 0.6.0 wrote none.
	Repository string `json:"repository,omitempty"`
	// PreviousID and PreviousRecoveryPoint are the ArchiveStatus before a restore point. They record the rounds that found no change.
	PreviousID            string    `json:"previous_id,omitempty"`
	PreviousRecoveryPoint time.Time `json:"previous_recovery_point,omitzero"`
	// ListingChunkCount is that of keyapi.ArchivedUsers after the last user was copied. Releases up to 0.4.0 wrote none.
	ListingChunkCount *uint64 `json:"listing_chunk_count,omitempty"`
	// LostObjects counts the records of which no replica had an intact copy.
	LostObjects uint64 `json:"lost_objects,omitempty"`
	// Entries are sorted. Those of a finished backup cover every storage ID.
	Entries []layers.Entry `json:"entries,omitempty"`
	// IsUnfinished means that only the users of Done have been copied. The other
	// entries are those of the previous backup.
	IsUnfinished bool         `json:"checkpoint,omitempty"`
	Done         []wire.Range `json:"done,omitempty"`
	// EarlierIDs lists the backups that existed before this one, because a listing may omit some.
	EarlierIDs []string `json:"earlier_ids,omitempty"`
	// Format1IDs lists the backups of format 1 that existed before this one.
	Format1IDs []string `json:"format_1_ids,omitempty"`

	// Layers is set only in format 1. It holds the newest layer of each partition.
	Layers []string `json:"layers,omitempty"`
}

// getTime returns when the backup began.
func (s storedBackup) getTime() time.Time {
	if s.err != nil || s.StartedAt.IsZero() {
		return parseID(s.id)
	}
	return s.StartedAt
}

// getFinishTime returns when the backup ended, or if that is unknown when it began.
func (s storedBackup) getFinishTime() time.Time {
	if s.err != nil || s.FinishedAt.IsZero() {
		return s.getTime()
	}
	return s.FinishedAt
}

// predatesUser reports whether the backup is known to have ended before user was created. A backup
// without a ListingChunkCount is of release 0.4.0 or earlier, and so precedes keyapi.UserPage.UpgradeChunkCount.
func (m *Manifest) predatesUser(user keyapi.ListedUser, upgradeChunkCount *uint64) bool {
	chunkCount := cmp.Or(m.ListingChunkCount, upgradeChunkCount)
	return chunkCount != nil && user.ChunkIndex >= *chunkCount
}

// IsFormat1 reports whether package chains reads the backup.
func (m *Manifest) IsFormat1() bool { return len(m.Layers) > 0 }

// ListRanges returns the range of each entry or layer.
func (m *Manifest) ListRanges() (ranges []wire.Range) {
	for partition := range m.Layers {
		ranges = append(ranges, wire.GetInitialRange(wire.PartitionID(partition), len(m.Layers)))
	}
	for _, entry := range m.Entries {
		ranges = append(ranges, entry.Range)
	}
	return ranges
}

// taggedManifest is the content of a manifest file of format 2.
type taggedManifest struct {
	Manifest json.RawMessage `json:"manifest"`
	// Tag authenticates the bytes of Manifest.
	Tag layers.Digest `json:"tag"`
}

// Tagger authenticates messages with a secret that only the key service has.
type Tagger interface {
	ComputeTag(ctx context.Context, label string, message []byte) ([sha256.Size]byte, error)
	// VerifyTag fails with wire.ErrCorrupt if tag does not match.
	VerifyTag(ctx context.Context, label string, message []byte, tag [sha256.Size]byte) error
}

// parseID returns the time in the ID of a job, a backup or a restore point, or zero if id is malformed.
func parseID(id string) time.Time {
	submittedAt, _ := time.Parse(idLayout, strings.TrimSuffix(id, pointSuffix))
	return submittedAt
}

func formatManifestName(id string) string { return manifestPrefix + id + documentSuffix }

func (s *Store) encodeManifest(ctx context.Context, manifest *Manifest) ([]byte, error) {
	if manifest.IsFormat1() {
		return repository.EncodeDocument(manifest)
	}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	tag, err := s.Tagger.ComputeTag(ctx, manifestTagLabel, encoded)
	if err != nil {
		return nil, fmt.Errorf("authenticate the manifest of backup %s: %w", manifest.ID, err)
	}
	return repository.EncodeDocument(taggedManifest{Manifest: encoded, Tag: tag})
}

// decodeManifest returns a manifest of this cluster that is authentic or of format 1.
func (s *Store) decodeManifest(ctx context.Context, name string, encoded []byte) (*Manifest, error) {
	var tagged taggedManifest
	manifest := &Manifest{}
	if err := repository.DecodeDocument(name, encoded, &tagged); err != nil {
		return nil, err
	}
	isTagged := tagged.Manifest != nil
	var err error
	if isTagged {
		err = json.Unmarshal(tagged.Manifest, manifest)
	} else {
		err = repository.DecodeDocument(name, encoded, manifest)
	}
	switch {
	case err != nil || isTagged == manifest.IsFormat1() || (!isTagged && len(manifest.Entries) > 0):
		return nil, fmt.Errorf("file %s is not a manifest: %w", name, wire.ErrCorrupt)
	case manifest.ClusterID != s.Settings.ClusterID:
		return nil, fmt.Errorf("file %s is of cluster %s, but this is cluster %s: %w", name, manifest.ClusterID, s.Settings.ClusterID, errForeignBackup)
	case !isTagged:
		return manifest, nil
	}
	if err := s.Tagger.VerifyTag(ctx, manifestTagLabel, tagged.Manifest, tagged.Tag); errors.Is(err, wire.ErrCorrupt) {
		return nil, fmt.Errorf("file %s was not written by this cluster, or was altered: %w", name, wire.ErrCorrupt)
	} else if err != nil {
		return nil, fmt.Errorf("authenticate file %s: %s: %w", name, err.Error(), wire.ErrUnavailable)
	}
	return manifest, nil
}

func (m *Manifest) sortEntries() {
	slices.SortFunc(m.Entries, func(a, b layers.Entry) int { return a.Range.Start.Compare(b.Range.Start) })
}
