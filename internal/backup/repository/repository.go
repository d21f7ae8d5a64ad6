package repository

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io/fs"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// File describes one stored file.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes,omitempty"`
	// Checksum is zero unless the repository stores one that may be a result of ComputeChecksum.
	Checksum Checksum `json:"-"`
	// MayBeArchived means that the file's storage class is one whose reads can fail with ErrArchived.
	MayBeArchived bool `json:"-"`
}

// Checksum is the MD5 of a file. A bucket verifies it when the file is written, and lists it as the ETag.
type Checksum [md5.Size]byte

// ComputeChecksum returns the checksum of a file with content.
func ComputeChecksum(content []byte) Checksum { return md5.Sum(content) }

// MarshalText returns the checksum in hexadecimal.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText decodes the output of MarshalText.
func (c *Checksum) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(c) {
		return fmt.Errorf("checksum %.80q is not %d hexadecimal bytes: %w", text, len(c), wire.ErrInvalid)
	}
	*c = Checksum(decoded)
	return nil
}

// Repository is a set of files with slash-separated relative names. It is safe
// for concurrent use, also by several processes. Every error names the file.
type Repository interface {
	// Put returns nil once the file is durable. Readers see all of content or
	// none of it. An existing file of that name is replaced.
	Put(ctx context.Context, name string, content []byte) error
	// Get returns a file's content, or an error that wraps wire.ErrNotFound.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetRange returns length bytes from offset. The error wraps
	// wire.ErrCorrupt if the file ends before the range does.
	GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error)
	// List returns the files whose names start with prefix, sorted by name.
	List(ctx context.Context, prefix string) ([]File, error)
	// Delete removes a file. A missing file is not an error.
	Delete(ctx context.Context, name string) error
}

// Open returns the repository at location, without performing I/O. A location
// is a directory, which the first Put creates, or a URL of the form
// s3://BUCKET[/PREFIX]?endpoint=URL[&region=REGION].
func Open(location string) (Repository, error) {
	switch {
	case location == "":
		return nil, fmt.Errorf("no backup repository is configured: %w", wire.ErrInvalid)
	case IsDirectory(location):
		return newDirectory(location), nil
	default:
		return openBucket(location, AccessKeyVariable, SecretKeyVariable)
	}
}

// IsDirectory reports whether location is a path and not a URL.
func IsDirectory(location string) bool { return !strings.Contains(location, "://") }

func validateName(name string) error {
	if !fs.ValidPath(name) || name == "." {
		return fmt.Errorf("repository file name %q is not a clean relative path: %w", name, wire.ErrInvalid)
	}
	return nil
}

func newMissingFileError(name string) error {
	return fmt.Errorf("repository file %s is missing: %w", name, wire.ErrNotFound)
}

func newTruncatedFileError(name string, offset int64, length int) error {
	return fmt.Errorf("repository file %s ends before offset %d: %w", name, offset+int64(length), wire.ErrCorrupt)
}
