package repository

import (
	"context"
	"path"
	"strings"
)

// AbandonedLister is a Repository in which a crash during Put leaves a temporary file.
type AbandonedLister interface {
	// ListWithAbandoned is List, but includes the temporary files that no Put still writes.
	ListWithAbandoned(ctx context.Context, prefix string) ([]File, error)
}

// ListWithAbandoned calls the method of AbandonedLister if files has it, and otherwise List.
func ListWithAbandoned(ctx context.Context, files Repository, prefix string) ([]File, error) {
	if lister, hasAbandoned := files.(AbandonedLister); hasAbandoned {
		return lister.ListWithAbandoned(ctx, prefix)
	}
	return files.List(ctx, prefix)
}

// IsTemporary reports whether name is that of a file that Put has not finished.
func IsTemporary(name string) bool { return strings.HasPrefix(path.Base(name), temporaryPrefix) }
