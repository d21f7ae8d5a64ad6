package repository

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"
)

func (d *directory) List(ctx context.Context, prefix string) ([]File, error) {
	return d.listFiles(ctx, prefix, false)
}

// ListWithAbandoned implements AbandonedLister.
func (d *directory) ListWithAbandoned(ctx context.Context, prefix string) ([]File, error) {
	return d.listFiles(ctx, prefix, true)
}

func (d *directory) listFiles(ctx context.Context, prefix string, includesAbandoned bool) ([]File, error) {
	root, err := d.openRoot(d.markers)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("list %q: %w", prefix, err)
	}
	defer root.Close()
	var files []File
	visitEntry := func(name string, entry fs.DirEntry) error {
		if entry.IsDir() {
			if name != "." && !strings.HasPrefix(name, prefix) && !strings.HasPrefix(prefix, name+"/") {
				return fs.SkipDir
			}
			return ctx.Err()
		}
		if !strings.HasPrefix(name, prefix) || (IsTemporary(name) && !includesAbandoned) {
			return nil
		}
		info, err := entry.Info()
		if err == nil && (!IsTemporary(name) || time.Since(info.ModTime()) >= abandonedFileAge) {
			files = append(files, File{Name: name, SizeBytes: info.Size()})
		}
		return err
	}
	err = fs.WalkDir(root.FS(), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = visitEntry(name, entry)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list %q in repository %s: %w", prefix, d.root, err)
	}
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}
