package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"sync/atomic"

	"github.com/minio/minio-go/v7"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// maxPreallocatedBytes bounds the memory that a response's Content-Length alone can claim.
	maxPreallocatedBytes = 64 << 20
	// probeBaseName is the name of no file. A read of it shows whether the server answers for a directory.
	probeBaseName = "availability-probe"
)

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	return b.readFile(ctx, &download{name: name})
}

func (b *bucket) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if offset < 0 || length <= 0 {
		return nil, fmt.Errorf("repository file %s: offset %d and length %d are not a range: %w", name, offset, length, wire.ErrInvalid)
	}
	content, err := b.readFile(ctx, &download{name: name, offset: offset, length: int64(length)})
	if (err != nil && findCause(err) == causeTruncated) || (err == nil && len(content) < length) {
		return nil, newTruncatedFileError(name, offset, length)
	}
	return content, err
}

// download is the state that the attempts at one read share.
type download struct {
	name string
	// length is zero for the whole file.
	offset, length int64

	content bytes.Buffer
	// etag and sizeBytes are those of the response with which content began.
	etag      string
	sizeBytes int64
	maxOffset atomic.Int64
}

func (b *bucket) readFile(ctx context.Context, read *download) ([]byte, error) {
	unreadable := b.unreadable
	err := b.accessFile(ctx, read.name, func(ctx context.Context, client *minio.Core) error {
		err := b.continueDownload(ctx, client, read)
		if err == nil {
			return nil
		}
		cause := findCause(err)
		if cause == causeDenied {
			if absenceErr := b.checkListed(ctx, client, read.name); absenceErr != nil {
				return absenceErr
			}
		}
		if !cause.mayBeDamage() || getMonitor(ctx).hasProgressed.Load() {
			unreadable.resetFailures()
			return err
		}
		err = unreadable.checkFailure(err, func(probeName string) bool {
			return b.isAnswered(ctx, client, path.Join(path.Dir(read.name), probeBaseName), cause) && b.isAnswered(ctx, client, probeName, cause)
		})
		if !cause.isRetried() && unreadable.isSuspecting() && ClassifyError(err) != ClassDamaged {
			return fmt.Errorf("%w: %w", err, errRetryable)
		}
		return err
	})
	if errors.Is(err, ErrArchived) && unreadable.probeName != "" {
		err = fmt.Errorf("%w: %w", err, wire.ErrCorrupt)
	}
	if err != nil {
		return nil, err
	}
	return read.content.Bytes(), nil
}

// continueDownload requests what read lacks. It starts again if the file was replaced meanwhile.
func (b *bucket) continueDownload(ctx context.Context, client *minio.Core, read *download) error {
	if read.etag == "" || int64(read.content.Len()) >= read.sizeBytes {
		read.content.Reset()
	}
	receivedBytes, length := int64(read.content.Len()), read.length
	if receivedBytes > 0 {
		length = read.sizeBytes
	}
	var options minio.GetObjectOptions
	if length > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", read.offset+receivedBytes, read.offset+length-1))
	}
	body, info, _, err := client.GetObject(ctx, b.name, b.keyPrefix+read.name, options)
	if err == nil {
		defer body.Close()
	}
	isShorter := err != nil && findCause(err) == causeTruncated
	if receivedBytes > 0 && (isShorter || err == nil && (info.ETag != read.etag || info.Size != length-receivedBytes)) {
		read.content.Reset()
		return b.continueDownload(ctx, client, read)
	} else if err != nil {
		return err
	}
	if info.VersionID != "" {
		b.hasVersions.Store(true)
	}
	if receivedBytes == 0 {
		read.etag, read.sizeBytes = info.ETag, info.Size
		read.content.Grow(int(min(max(info.Size, 0), maxPreallocatedBytes)) + bytes.MinRead)
	}
	return read.receiveBody(&monitoredReader{Reader: body, monitor: getMonitor(ctx), offset: receivedBytes, maxOffset: &read.maxOffset})
}

func (d *download) receiveBody(body io.Reader) error {
	_, err := d.content.ReadFrom(body)
	switch content := d.content.Bytes(); {
	case err != nil:
		return err
	case isErrorPage(content):
		d.etag = ""
		return newUnexpectedBodyError(http.StatusOK, content)
	case d.length > 0 && int64(len(content)) > d.length:
		return fmt.Errorf("a range of %d bytes was answered with %d: %w", d.length, len(content), errProtocol)
	default:
		return nil
	}
}

// checkListed fails with wire.ErrNotFound if a listing lacks the file called name, whose read was denied. S3 denies
// the read of a missing key unless the credentials may list the whole bucket. If it may not list, it returns nil.
func (b *bucket) checkListed(ctx context.Context, client *minio.Core, name string) error {
	options := minio.ListObjectsOptions{Prefix: b.keyPrefix + name, Recursive: true}
	for object := range client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil && findCause(object.Err).isRetried() {
			return object.Err
		} else if object.Err != nil || object.Key == options.Prefix {
			return nil
		}
	}
	if err := ctx.Err(); err != nil { // The iterator ends without an error when ctx is canceled.
		return err
	}
	return newMissingFileError(name)
}

// isAnswered reports whether a read of the file called name is free of the cause for which another read failed.
func (b *bucket) isAnswered(ctx context.Context, client *minio.Core, name string, otherCause failureCause) bool {
	probe := &download{name: name}
	probe.maxOffset.Store(maxPreallocatedBytes) // A probe is no progress of the other read.
	err := b.continueDownload(ctx, client, probe)
	if err == nil {
		return true
	}
	cause := findCause(err)
	return cause == causeAbsent || cause == causeArchived || (cause == causeDenied && otherCause != causeDenied)
}
