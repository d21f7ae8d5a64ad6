package repository

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// ErrExists means that a bucket already has another file of the name that a write must not replace.
var ErrExists = fmt.Errorf("a file with other content has that name: %w", wire.ErrConflict)

var storageClassPattern = regexp.MustCompile(`^[A-Z][A-Z0-9_]{0,31}$`)

// WriteOptions apply only to a bucket.
type WriteOptions struct {
	// IsExclusive makes a write fail with ErrExists instead of replacing a file, so that its credentials need no right to.
	IsExclusive bool
	// StorageClass is empty for the bucket's default.
	StorageClass string
}

// writeFile treats a file that has content as written, because an attempt whose response was lost may have created it.
func (b *bucket) writeFile(ctx context.Context, name string, content []byte, options WriteOptions) error {
	putOptions := minio.PutObjectOptions{StorageClass: options.StorageClass}
	isConditional := options.IsExclusive && !b.lacksConditionalWrites.Load()
	if isConditional {
		putOptions.SetMatchETagExcept("*")
	}
	err := b.putObject(ctx, name, content, putOptions)
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !isConditional:
		return err
	case response.StatusCode == http.StatusNotImplemented:
		b.lacksConditionalWrites.Store(true)
		return b.writeFile(ctx, name, content, options)
	case response.StatusCode != http.StatusPreconditionFailed:
		return err
	}
	existing, err := b.Get(ctx, name)
	if ClassifyError(err) == ClassUnavailable || err == nil && bytes.Equal(existing, content) {
		return err
	}
	return fmt.Errorf("repository file %s in bucket %s: %w", name, b.name, ErrExists)
}

// CheckStorageClass fails with wire.ErrInvalid unless files is a bucket that stores a file in storageClass, and serves it at once.
func CheckStorageClass(ctx context.Context, files Repository, storageClass string) error {
	b, isBucket := files.(*bucket)
	switch {
	case !storageClassPattern.MatchString(storageClass):
		return fmt.Errorf("storage class %.64q is not a name such as GLACIER_IR: %w", storageClass, wire.ErrInvalid)
	case slices.Contains(archivalStorageClasses, storageClass):
		return fmt.Errorf("files of storage class %s cannot be read at once: %w", storageClass, wire.ErrInvalid)
	case !isBucket:
		return fmt.Errorf("a storage class needs an S3 repository: %w", wire.ErrInvalid)
	}
	name := generateProbeName()
	err := b.writeFile(ctx, name, []byte(storageClass), WriteOptions{StorageClass: storageClass})
	if err == nil {
		_, err = b.Get(ctx, name)
		_ = DeleteAllVersions(ctx, b, name) // A probe that remains is ignored.
	}
	if err != nil {
		return fmt.Errorf("the repository cannot use storage class %s: %s: %w", storageClass, err.Error(), wire.ErrInvalid)
	}
	return nil
}

// generateProbeName returns the name of a file that a check writes and deletes. The policies in deploy/s3 may name its prefix.
func generateProbeName() string { return "storage-class-probe-" + rand.Text() }
