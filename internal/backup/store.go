package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// maxConcurrentManifestCount bounds the concurrent reads of small files by a key node.
const maxConcurrentManifestCount = 32

// Store reads and writes the manifests of a repository. It works only on a key node.
type Store struct {
	// Location is that of Files.
	Location string
	Files    repository.Repository
	Settings wire.ClusterSettings
	Tagger   Tagger
	// skipsSecondCopy means that the caller needs no report of damaged manifests, and cannot wait for one.
	skipsSecondCopy bool
}

// OpenStore returns the store at location, without performing I/O.
func OpenStore(location string, settings wire.ClusterSettings, tagger Tagger) (*Store, error) {
	files, err := repository.OpenBackups(location, settings.ClusterID)
	return &Store{Location: location, Files: files, Settings: settings, Tagger: tagger}, err
}

// copyForRequest returns the store for a caller that is not a job.
func (s *Store) copyForRequest() *Store {
	copied := *s
	copied.skipsSecondCopy = true
	return &copied
}

// storedBackup is a manifest, or the reason why it cannot be used.
type storedBackup struct {
	id string
	*Manifest
	// err wraps wire.ErrCorrupt, or wire.ErrNotFound if the backup does not exist.
	err error
	// damage names a damaged copy of a manifest that has an intact one.
	damage layers.DamageList
}

// listIDs returns the sorted IDs for which either copy of a manifest exists.
func (s *Store) listIDs(ctx context.Context) ([]string, error) {
	listed, err := s.Files.List(ctx, manifestPrefix)
	var ids []string
	for _, file := range listed {
		name := strings.TrimSuffix(strings.TrimPrefix(file.Name, manifestPrefix), layers.DuplicateSuffix)
		if id, isDocument := strings.CutSuffix(name, documentSuffix); isDocument && isID(id) && !isPointID(id) {
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids), err
}

// CheckBackupExists fails with wire.ErrNotFound if backup id has no manifest.
func (s *Store) CheckBackupExists(ctx context.Context, id string) error {
	_, err := layers.ReadDuplicated(ctx, s.Files, formatManifestName(id), false, func(string, []byte) error { return nil })
	if errors.Is(err, wire.ErrNotFound) {
		err = fmt.Errorf("the repository lacks backup %s, so it may be an old copy: %w", id, wire.ErrNotFound)
	}
	return err
}

// readBackup fails only if the repository or the key service does.
func (s *Store) readBackup(ctx context.Context, id string) (storedBackup, error) {
	if isPointID(id) {
		stored, err := s.readPoint(ctx, id)
		if err == nil && stored.err == nil {
			stored.markLaggingEntries()
		}
		return stored, err
	}
	stored, err := s.readManifestCopies(ctx, id, !s.skipsSecondCopy)
	if s.skipsSecondCopy && err == nil && stored.err == nil && stored.IsFormat1() {
		return s.readManifestCopies(ctx, id, true) // The other copy may be authentic.
	}
	return stored, err
}

func (s *Store) readManifestCopies(ctx context.Context, id string, readsBoth bool) (storedBackup, error) {
	stored := storedBackup{id: id}
	damagedNames, err := layers.ReadDuplicated(ctx, s.Files, formatManifestName(id), readsBoth, func(name string, encoded []byte) error {
		manifest, err := s.decodeManifest(ctx, name, encoded)
		if err == nil && (manifest.ID != id || manifest.IsUnfinished || (manifest.IsFormat1() && name != formatManifestName(id))) {
			err = fmt.Errorf("file %s is not the manifest of backup %s: %w", name, id, wire.ErrCorrupt)
		}
		if err == nil && (stored.Manifest == nil || stored.IsFormat1()) {
			stored.Manifest = manifest
		}
		return err
	})
	if layers.IsDamage(err) {
		stored.err, err = fmt.Errorf("backup %s: %w", id, err), nil
	} else if err == nil && !stored.IsFormat1() {
		for _, name := range damagedNames {
			stored.damage = stored.damage.Add(layers.Damage{File: name})
		}
	}
	return stored, err
}

// addBackups reads those of ids that backups lacks, and returns all that exist, oldest first.
func (s *Store) addBackups(ctx context.Context, backups []storedBackup, ids []string) ([]storedBackup, error) {
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id string) bool {
		return slices.ContainsFunc(backups, func(stored storedBackup) bool { return stored.id == id })
	})
	added := make([]storedBackup, len(ids))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentManifestCount)
	for index, id := range ids {
		reads.Go(func() (err error) {
			added[index], err = s.readBackup(ctx, id)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	backups = append(backups, slices.DeleteFunc(added, storedBackup.isAbsent)...)
	sortBackups(backups)
	return backups, nil
}

func (s storedBackup) isAbsent() bool { return errors.Is(s.err, wire.ErrNotFound) }

func sortBackups(backups []storedBackup) {
	slices.SortFunc(backups, func(a, b storedBackup) int { return strings.Compare(a.id, b.id) })
}

// readAllBackups returns the backups, oldest first. A listing does not prove that one is
// absent, so it also requests those of knownIDs, and those that the newest manifest names.
//
// Format 1 has no authentication, so it refuses the backups of that format that an
// authentic manifest shows to be planted.
func (s *Store) readAllBackups(ctx context.Context, knownIDs ...string) ([]storedBackup, error) {
	ids, err := s.listIDs(ctx)
	if err != nil {
		return nil, err
	}
	backups, err := s.addBackups(ctx, nil, append(ids, knownIDs...))
	newest := findNewestManifest(backups)
	if newest != nil {
		backups, err = s.addBackups(ctx, backups, slices.Concat(newest.EarlierIDs, newest.Format1IDs))
	}
	if err != nil {
		return nil, err
	}
	for index, stored := range backups {
		if stored.err == nil && stored.IsFormat1() &&
			(s.Settings.InitialVersion >= wire.ClusterVersion2 || (newest != nil && !slices.Contains(newest.Format1IDs, stored.id))) {
			backups[index] = storedBackup{id: stored.id, err: fmt.Errorf(
				"file %s is not authenticated, and is not a backup from before the upgrade to cluster version 2: %w", formatManifestName(stored.id), wire.ErrCorrupt)}
		}
	}
	return backups, nil
}

// readNewestBackup returns the findNewestManifest of readAllBackups, without reading the older ones.
func (s *Store) readNewestBackup(ctx context.Context, knownIDs []string) (*Manifest, error) {
	ids, err := s.listIDs(ctx)
	ids = slices.Compact(slices.Sorted(slices.Values(append(ids, knownIDs...))))
	for count := 1; len(ids) > 0 && err == nil; count = maxConcurrentManifestCount {
		var backups []storedBackup
		start := max(0, len(ids)-count)
		backups, err = s.addBackups(ctx, nil, ids[start:])
		if newest := findNewestManifest(backups); newest != nil {
			return newest, nil
		}
		ids = ids[:start]
	}
	return nil, err
}

// findNewestManifest returns the newest usable manifest of format 2, or nil.
func findNewestManifest(backups []storedBackup) *Manifest {
	for _, stored := range slices.Backward(backups) {
		if stored.err == nil && !stored.IsFormat1() {
			return stored.Manifest
		}
	}
	return nil
}

func (s *Store) findBackup(ctx context.Context, id string) (storedBackup, error) {
	if parseID(id).IsZero() {
		return storedBackup{}, fmt.Errorf("backup ID %.64q does not have the form %s: %w", id, idLayout, wire.ErrInvalid)
	}
	stored, err := s.readBackup(ctx, id)
	if err == nil && stored.err == nil && stored.IsFormat1() {
		var backups []storedBackup
		backups, err = s.readAllBackups(ctx, id)
		stored = storedBackup{id: id, err: fmt.Errorf("backup %s: %w", id, wire.ErrNotFound)}
		if index := slices.IndexFunc(backups, func(other storedBackup) bool { return other.id == id }); index >= 0 {
			stored = backups[index]
		}
	}
	return stored, cmp.Or(err, stored.err)
}

// Located is a manifest that a key node has authenticated, and its repository.
type Located struct {
	Repository string    `json:"repository"`
	Manifest   *Manifest `json:"manifest"`
}

// LocateBackup returns the manifest of backup id.
func (s *Store) LocateBackup(ctx context.Context, id string) (Located, error) {
	stored, err := s.copyForRequest().findBackup(ctx, id)
	return Located{Repository: s.Location, Manifest: stored.Manifest}, err
}

// ListBackups describes the finished backups, oldest first.
func (s *Store) ListBackups(ctx context.Context) ([]adminapi.Backup, error) {
	backups, err := s.copyForRequest().readAllBackups(ctx)
	descriptions := make([]adminapi.Backup, len(backups))
	for index, stored := range backups {
		descriptions[index] = stored.describe()
	}
	return descriptions, err
}

func (s storedBackup) describe() adminapi.Backup {
	if s.Manifest == nil && s.err == nil {
		return adminapi.Backup{}
	}
	description := adminapi.Backup{ID: s.id, StartedAt: s.getTime()}
	if s.err != nil {
		description.Error = s.err.Error()
		return description
	}
	description.TotalBytes, description.WrittenBytes = s.TotalBytes, s.WrittenBytes
	description.DamagedObjects, description.IsAuthenticated = s.LostObjects, !s.IsFormat1()
	description.Partial = s.describePartial(wire.Range{})
	return description
}

func (s *Store) writeManifest(ctx context.Context, manifest *Manifest) error {
	encoded, err := s.encodeManifest(ctx, manifest)
	switch {
	case err != nil:
		return err
	case manifest.IsUnfinished:
		return s.Files.Put(ctx, progressManifestName, encoded)
	case isPointID(manifest.ID):
		return s.Files.Put(ctx, formatPointName(manifest.ID), encoded)
	case manifest.IsFormat1():
		return s.Files.Put(ctx, formatManifestName(manifest.ID), encoded)
	default:
		return layers.WriteDuplicated(ctx, s.Files, formatManifestName(manifest.ID), encoded)
	}
}

// readProgressManifest returns nil unless there is an intact progress manifest of a job after newest,
// which may be nil.
func (s *Store) readProgressManifest(ctx context.Context, newest *Manifest) (progressManifest *Manifest, _ error) {
	encoded, err := s.Files.Get(ctx, progressManifestName)
	if err == nil {
		progressManifest, err = s.decodeManifest(ctx, progressManifestName, encoded)
	}
	if layers.IsDamage(err) || (err == nil && (!progressManifest.IsUnfinished || progressManifest.IsFormat1() || (newest != nil && progressManifest.ID <= newest.ID))) {
		return nil, nil
	}
	return progressManifest, err
}

// AdoptRepository prepares location to receive the backups of a cluster. It refuses a
// place that holds anything but that cluster's files, and checks that it is writable.
func AdoptRepository(ctx context.Context, location string, settings wire.ClusterSettings, tagger Tagger) error {
	if location != settings.BackupRepository { // The cluster may always return to its first location.
		if err := repository.CheckNewLocation(location); err != nil {
			return err
		}
	}
	store, err := OpenStore(location, settings, tagger)
	if err != nil {
		return err
	}
	backups, err := store.readAllBackups(ctx)
	if errors.Is(err, repository.ErrNotMounted) {
		err = repository.CheckEmptyDirectory(location)
	}
	for _, stored := range backups {
		if errors.Is(stored.err, errForeignBackup) {
			err = stored.err
		}
	}
	if err == nil {
		err = repository.WriteMarker(ctx, store.Files, settings.ClusterID)
	}
	if err != nil {
		return fmt.Errorf("the repository cannot be used: %s: %w", err.Error(), wire.ErrInvalid)
	}
	return nil
}
