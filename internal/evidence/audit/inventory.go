package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// inventory lists the regular files of Sources, each once.
type inventory struct {
	// trees are the given paths and the targets of symbolic links below them.
	trees          []string
	files          []string
	damagedFiles   []string
	isListed       map[string]bool
	reportProgress func(format string, arguments ...any)
}

func newInventory(sources Sources) (*inventory, error) {
	listed := &inventory{isListed: map[string]bool{}, reportProgress: sources.ReportProgress}
	if listed.reportProgress == nil {
		listed.reportProgress = func(string, ...any) {}
	}
	for _, path := range sources.Paths {
		if err := listed.addTree(path); err != nil {
			return nil, err
		}
	}
	return listed, nil
}

func (i *inventory) addTree(path string) error {
	tree, err := filepath.Abs(path)
	if err == nil {
		tree, err = filepath.EvalSymlinks(tree)
	}
	if err != nil || i.isListed[tree] {
		return err
	}
	i.trees = append(i.trees, tree)
	return filepath.WalkDir(tree, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !i.isListed[path] {
			i.isListed[path] = true
			if entry.Type() == fs.ModeSymlink {
				err = i.addTree(path)
			} else if entry.Type().IsRegular() {
				i.files = append(i.files, path)
			}
		}
		return ignoreDeletion(err)
	})
}

// ignoreDeletion tolerates a dangling link, and a file that a running node deleted.
func ignoreDeletion(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (i *inventory) visitFiles(ctx context.Context, activity string, visit func(path string) error) error {
	for index, path := range i.files {
		if err := ctx.Err(); err != nil {
			return err
		}
		i.reportProgress("%s: file %d of %d", activity, index+1, len(i.files))
		if err := ignoreDeletion(visit(path)); errors.Is(err, wire.ErrCorrupt) {
			i.damagedFiles = append(i.damagedFiles, path)
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	return nil
}
