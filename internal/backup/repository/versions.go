package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// VersionedFile is a name under which a repository stores something.
type VersionedFile struct {
	File
	// IsDeleted means that only noncurrent versions remain. SizeBytes is then zero.
	IsDeleted bool `json:"deleted,omitempty"`
	// VersionIDs is empty unless the repository is a bucket with versioning. It includes delete markers, which come last.
	VersionIDs []string `json:"version_ids,omitempty"`
}

// VersionLister is a Repository that wraps another one.
type VersionLister interface {
	ListVersions(ctx context.Context, prefix string) ([]VersionedFile, error)
}

// ListVersions is ListWithAbandoned, but includes the versions of a bucket once a read has shown that it has
// them, unless its credentials may not list those.
func ListVersions(ctx context.Context, files Repository, prefix string) ([]VersionedFile, error) {
	if lister, isWrapper := files.(VersionLister); isWrapper {
		return lister.ListVersions(ctx, prefix)
	}
	if b, isBucket := files.(*bucket); isBucket && b.hasVersions.Load() {
		if versioned, err := b.listVersions(ctx, prefix); err == nil || findCause(err) != causeDenied && findCause(err) != causeRejected {
			return versioned, err
		}
	}
	listed, err := ListWithAbandoned(ctx, files, prefix)
	versioned := make([]VersionedFile, len(listed))
	for index, file := range listed {
		versioned[index].File = file
	}
	return versioned, err
}

func (b *bucket) listVersions(ctx context.Context, prefix string) ([]VersionedFile, error) {
	var byName map[string]VersionedFile
	maxVersionCount := 0
	err := b.runRequest(ctx, func(ctx context.Context, client *minio.Core) error {
		byName = map[string]VersionedFile{}
		versionCount := 0
		for object := range client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.keyPrefix + prefix, Recursive: true, WithVersions: true}) {
			if object.Err != nil {
				return object.Err
			}
			if versionCount++; versionCount > maxVersionCount {
				maxVersionCount = versionCount
				getMonitor(ctx).recordProgress()
			}
			if name, isInside := strings.CutPrefix(object.Key, b.keyPrefix); isInside && strings.HasPrefix(name, prefix) {
				byName[name] = addVersion(byName[name], name, &object)
			}
		}
		return ctx.Err() // The iterator ends without an error when ctx is canceled.
	})
	if err != nil {
		return nil, fmt.Errorf("list the versions of %q in bucket %s: %w", prefix, b.name, err)
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b VersionedFile) int { return strings.Compare(a.Name, b.Name) }), nil
}

func addVersion(file VersionedFile, name string, version *minio.ObjectInfo) VersionedFile {
	if file.Name == "" {
		file.Name, file.IsDeleted = name, true
	}
	if version.IsDeleteMarker {
		file.VersionIDs = append(file.VersionIDs, version.VersionID)
		return file
	}
	// A listing has the newest version first, and a deletion that stops halfway must not make an older one current.
	if file.VersionIDs = slices.Insert(file.VersionIDs, 0, version.VersionID); version.IsLatest {
		file.File, file.IsDeleted = describeObject(name, version), false
	}
	return file
}

// DeleteVersions deletes file, a result of ListVersions. If a retention lock or the credentials protect
// a version, it hides the file behind a delete marker instead, and a later call can delete the rest.
func DeleteVersions(ctx context.Context, files Repository, file VersionedFile) error {
	b, isBucket := files.(*bucket)
	if !isBucket && file.IsDeleted {
		return nil
	} else if !isBucket || len(file.VersionIDs) == 0 {
		return files.Delete(ctx, file.Name)
	}
	for _, versionID := range file.VersionIDs {
		err := b.deleteObject(ctx, file.Name, versionID)
		response, _ := errors.AsType[minio.ErrorResponse](err)
		isProtected := IsDenied(err) || response.Code == "InvalidRequest" // That is the answer of MinIO for a locked version.
		switch {
		case err == nil || response.Code == "NoSuchVersion":
		case !isProtected:
			return err
		case file.IsDeleted:
			return nil
		default:
			return b.Delete(ctx, file.Name)
		}
	}
	return nil
}

// DeleteAllVersions is DeleteVersions for a file that has not been listed.
func DeleteAllVersions(ctx context.Context, files Repository, name string) error {
	if b, isBucket := files.(*bucket); isBucket && b.hasVersions.Load() {
		listed, err := ListVersions(ctx, files, name)
		if err != nil {
			return err
		} else if len(listed) > 0 && listed[0].Name == name {
			return DeleteVersions(ctx, files, listed[0])
		}
	}
	return files.Delete(ctx, name)
}
