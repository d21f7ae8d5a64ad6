package harness

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Damage changes the file at path at offset.
type Damage func(path string, offset int64) error

// FlipBit is a Damage that inverts one bit.
func FlipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	value := make([]byte, 1)
	if _, err = file.ReadAt(value, offset); err == nil {
		value[0] ^= 1 << (offset % 8)
		_, err = file.WriteAt(value, offset)
	}
	return errors.Join(err, file.Close())
}

// TruncateOrRemove is a Damage that removes a file or its end.
func TruncateOrRemove(path string, offset int64) error {
	if offset%2 == 0 {
		return os.Remove(path)
	}
	return os.Truncate(path, offset)
}

// DamageFiles applies damage at up to count random offsets of files below directory,
// never in the zeros at the end of a preallocated file. It returns the locations.
// Stop or freeze the node that writes to directory first.
func DamageFiles(t testing.TB, directory string, count int, random *rand.Rand, damage Damage) (locations []string) {
	t.Helper()
	pathsByKind := map[string][]string{}
	RequireNoError(t, filepath.Walk(directory, func(path string, file fs.FileInfo, err error) error {
		if err == nil && file.Mode().IsRegular() && file.Size() > 0 {
			kind := strings.Trim(file.Name(), "0123456789-")
			pathsByKind[kind] = append(pathsByKind[kind], path)
		}
		return err
	}))
	// Drawing the kind first keeps many chunk files from hiding the few others.
	kinds := slices.Sorted(maps.Keys(pathsByKind))
	for range count {
		paths := pathsByKind[kinds[random.IntN(len(kinds))]]
		path := paths[random.IntN(len(paths))]
		content, _ := os.ReadFile(path) // An earlier call of damage may have removed it.
		if content = bytes.TrimRight(content, "\x00"); len(content) > 0 {
			offset := random.IntN(len(content))
			RequireNoError(t, damage(path, int64(offset)))
			locations = append(locations, fmt.Sprintf("%s@%d/%d", filepath.Base(path), offset, len(content)))
		}
	}
	return locations
}
