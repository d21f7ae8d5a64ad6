package repository_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/backup/repository/repositorytest"
)

func TestDirectoryMeetsContract(t *testing.T) {
	repositorytest.CheckContract(t, filepath.Join(t.TempDir(), "repository"))
}

func TestOpenRejectsIncompleteLocations(t *testing.T) {
	t.Setenv(repository.AccessKeyVariable, "")
	for _, location := range []string{"", "s3://bucket", "ftp://bucket?endpoint=http://127.0.0.1", "s3://bucket?endpoint=http://127.0.0.1"} {
		if _, err := repository.Open(location); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("Open(%q) error = %v, expected ErrInvalid", location, err)
		}
	}
}

func TestDocumentDetectsEveryFlippedBit(t *testing.T) {
	encoded, err := repository.EncodeDocument([]string{"value"})
	var decoded []string
	if err != nil || repository.DecodeDocument("name", encoded, &decoded) != nil || decoded[0] != "value" {
		t.Fatalf("round trip gave %v, %v", decoded, err)
	}
	for bitIndex := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		if err := repository.DecodeDocument("name", damaged, &decoded); !errors.Is(err, wire.ErrCorrupt) {
			t.Fatalf("bit %d: error = %v, expected ErrCorrupt", bitIndex, err)
		}
	}
}
