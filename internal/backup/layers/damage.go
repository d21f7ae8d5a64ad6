package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// DuplicateSuffix ends the name of the second copy of a manifest or index.
	DuplicateSuffix = ".copy"
	// maxDamageCount bounds the files that a DamageList names.
	maxDamageCount = 1000
	// duplicateHedgeDelay is how long the read of a second copy waits for that of the first.
	duplicateHedgeDelay = 2 * time.Second
)

// Damage is a file that is missing or fails its checksum.
type Damage struct {
	// File is empty if any file of the users of Range may be damaged.
	File  string     `json:"file,omitempty"`
	Range wire.Range `json:"range"`
}

// IsDuplicated reports whether the file is a copy of a manifest or an index.
func (d Damage) IsDuplicated() bool {
	return strings.HasSuffix(strings.TrimSuffix(d.File, DuplicateSuffix), indexSuffix)
}

// DamageList is a set of damaged files of bounded size.
type DamageList []Damage

// Add returns the list with damage. Beyond maxDamageCount files, one element without
// a file name covers the ranges of all others. It does not modify l.
func (l DamageList) Add(damage ...Damage) DamageList {
	l = slices.Clone(l)
	for _, added := range damage {
		switch {
		case slices.Contains(l, added):
		case len(l) <= maxDamageCount:
			l = append(l, added)
		default:
			l[maxDamageCount] = Damage{Range: coverRanges(l[maxDamageCount].Range, added.Range)}
		}
	}
	return l
}

// Select returns the damage that concerns users.
func (l DamageList) Select(users wire.Range) DamageList {
	return slices.DeleteFunc(slices.Clone(l), func(damage Damage) bool { return !damage.Range.Overlaps(users) })
}

// includes reports whether the file called name, which holds users, may be damaged.
func (l DamageList) includes(name string, users wire.Range) bool {
	return slices.ContainsFunc(l, func(damage Damage) bool {
		return damage.File == name || (damage.File == "" && damage.Range.Overlaps(users))
	})
}

func newChecksumError(name string) error {
	return fmt.Errorf("file %s is missing or fails its checksum: %w", name, wire.ErrCorrupt)
}

// IsDamage reports whether a read failed because of the file, and not of the path to it.
func IsDamage(err error) bool {
	class := repository.ClassifyError(err)
	return class == repository.ClassDamaged || class == repository.ClassAbsent
}

// WriteDuplicated stores content under two names, because the loss of a manifest or an
// index would make many intact files useless.
func WriteDuplicated(ctx context.Context, files repository.Repository, name string, content []byte) error {
	if err := files.Put(ctx, name+DuplicateSuffix, content); err != nil {
		return err
	}
	return files.Put(ctx, name, content)
}

// ReadDuplicated passes accept the copies that WriteDuplicated stored, until it returns
// nil or, with readsBoth, all of them. It succeeds if one copy is accepted, and also
// returns the names of the copies that it found damaged.
func ReadDuplicated(ctx context.Context, files repository.Repository, name string, readsBoth bool,
	accept func(name string, content []byte) error,
) (damagedNames []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type readResult struct {
		copyIndex int
		content   []byte
		err       error
	}
	names, results := [2]string{name, name + DuplicateSuffix}, make(chan readResult, 2)
	readCopy := func(copyIndex int) {
		content, err := files.Get(ctx, names[copyIndex])
		results <- readResult{copyIndex, content, err}
	}
	go readCopy(0)
	secondRead := time.AfterFunc(duplicateHedgeDelay, func() { readCopy(1) })
	defer secondRead.Stop()
	var errs [2]error
	for range names {
		result := <-results
		err := result.err
		if err == nil {
			err = accept(names[result.copyIndex], result.content)
		}
		if errs[result.copyIndex] = err; IsDamage(err) {
			damagedNames = append(damagedNames, names[result.copyIndex])
		} else if err != nil || !readsBoth {
			return damagedNames, err
		}
		if secondRead.Stop() {
			readCopy(1)
		}
	}
	if len(damagedNames) < len(names) {
		return damagedNames, nil
	}
	if errors.Is(errs[0], wire.ErrNotFound) && !errors.Is(errs[1], wire.ErrNotFound) {
		return damagedNames, errs[1]
	}
	return damagedNames, errs[0]
}

// RepairDuplicate replaces the file called name with its other copy, if that is intact.
func RepairDuplicate(ctx context.Context, files repository.Repository, name string) error {
	otherName, isDuplicate := strings.CutSuffix(name, DuplicateSuffix)
	if !isDuplicate {
		otherName += DuplicateSuffix
	}
	content, err := files.Get(ctx, otherName)
	if err == nil {
		err = repository.DecodeDocument(otherName, content, &struct{}{})
	}
	if err == nil {
		return files.Put(ctx, name, content)
	} else if IsDamage(err) {
		return nil
	}
	return err
}
