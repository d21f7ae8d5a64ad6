// Package repositorytest holds the tests that every kind of repository must pass.
package repositorytest

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// CheckContract tests the empty repository at location.
func CheckContract(t *testing.T, location string) {
	files, err := repository.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	expectError := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("error = %v, expected %v", err, expected)
		}
	}
	expectListing := func(prefix, expected string) {
		t.Helper()
		listed, err := files.List(ctx, prefix)
		var described []string
		for _, file := range listed {
			described = append(described, fmt.Sprint("{", file.Name, " ", file.SizeBytes, " ", file.MayBeArchived, "}"))
			if checksum := repository.ComputeChecksum([]byte(file.Name)); file.Checksum != checksum && file.Checksum != (repository.Checksum{}) {
				t.Fatalf("file %s has checksum %x, expected %x or none", file.Name, file.Checksum, checksum)
			}
		}
		if err != nil || fmt.Sprint(described) != expected {
			t.Fatalf("List(%q) = %v, %v, expected %s", prefix, listed, err, expected)
		}
	}
	expectListing("", "[]")
	for _, name := range []string{"a/b/2", "a/b/1", "a/b.json", "ab", "ab"} {
		expectError(files.Put(ctx, name, []byte(name)), nil)
	}
	expectListing("", "[{a/b.json 8 false} {a/b/1 5 false} {a/b/2 5 false} {ab 2 false}]")
	expectListing("a/b", "[{a/b.json 8 false} {a/b/1 5 false} {a/b/2 5 false}]")
	expectListing("a/b/", "[{a/b/1 5 false} {a/b/2 5 false}]")
	expectListing("c/", "[]")

	if content, err := files.GetRange(ctx, "a/b.json", 4, 4); err != nil || string(content) != "json" {
		t.Fatalf("GetRange = %q, %v", content, err)
	}
	for _, offset := range []int64{5, 100} {
		_, err = files.GetRange(ctx, "a/b.json", offset, 4)
		expectError(err, wire.ErrCorrupt)
	}
	expectError(files.Put(ctx, "../outside", nil), wire.ErrInvalid)
	for _, name := range []string{"a/b/1", "a/b/2", "a/b/2"} {
		expectError(files.Delete(ctx, name), nil)
		_, err = files.Get(ctx, name)
		expectError(err, wire.ErrNotFound)
	}
	expectListing("a/", "[{a/b.json 8 false}]")
}
