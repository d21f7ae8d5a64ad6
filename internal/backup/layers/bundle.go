package layers

import (
	"context"
	"crypto/sha256"
	"slices"
	"strings"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	bundleSuffix      = ".bundle"
	targetBundleBytes = 16 << 20
	// minFullBufferBytes is the content from which a bundle is expected to reach its target.
	minFullBufferBytes = 1 << 20
)

// link refers to a part of a bundle.
type link struct {
	Name      string `json:"name"`
	Offset    int64  `json:"offset"`
	SizeBytes int    `json:"size_bytes"`
	Digest    Digest `json:"digest"`
}

func (l link) readContent(ctx context.Context, files repository.Repository) ([]byte, error) {
	content, err := files.GetRange(ctx, l.Name, l.Offset, l.SizeBytes)
	if IsDamage(err) || (err == nil && sha256.Sum256(content) != l.Digest) {
		return nil, newChecksumError(l.Name)
	}
	return content, err
}

func (s *Segment) isBundled() bool { return strings.HasSuffix(s.Name, bundleSuffix) }

// Bundler concatenates the segments and descriptions of several deltas into few files, because
// a repository charges for each request. It is safe for concurrent use.
type Bundler struct {
	files   repository.Repository
	roundID string

	mutex   sync.Mutex
	name    string
	content []byte
	// spare is the buffer of a bundle that has been stored.
	spare []byte
	err   error
}

// NewBundler returns a bundler whose file names include roundID.
func NewBundler(files repository.Repository, roundID string) *Bundler {
	return &Bundler{files: files, roundID: roundID}
}

// addContent returns the location of the concatenated parts, which are durable only after Flush.
func (b *Bundler) addContent(ctx context.Context, user wire.StorageID, parts ...[]byte) (name string, offset int64, _ error) {
	b.mutex.Lock()
	if len(b.content) == 0 {
		b.name = generateRecordFileName(user, b.roundID, bundleSuffix)
	}
	name, offset = b.name, int64(len(b.content))
	if len(b.content) >= minFullBufferBytes { // Growing in steps would copy the content several times.
		b.content = slices.Grow(b.content, max(0, targetBundleBytes+targetSegmentBytes+2*targetBlockBytes-len(b.content)))
	}
	for _, part := range parts {
		b.content = append(b.content, part...)
	}
	b.mutex.Unlock()
	return name, offset, b.storeBundle(ctx, targetBundleBytes)
}

// Flush must follow all writers of deltas. It returns nil if everything that they have added is durable.
func (b *Bundler) Flush(ctx context.Context) error { return b.storeBundle(ctx, 1) }

// storeBundle stores the open bundle if it has minBytes. It returns the error of any bundle so far.
func (b *Bundler) storeBundle(ctx context.Context, minBytes int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.content) < minBytes || b.err != nil {
		return b.err
	}
	name, content := b.name, b.content
	b.content, b.spare = b.spare, nil
	b.mutex.Unlock()
	err := b.files.Put(ctx, name, content)
	b.mutex.Lock()
	if err == nil {
		b.spare = content[:0]
	} else if b.err == nil {
		b.err = err
	}
	return b.err
}
