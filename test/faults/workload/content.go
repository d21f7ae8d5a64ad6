package workload

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
)

const (
	partBytes       = 5 << 20
	seedMetadataKey = "seed"
)

// Content describes a pseudorandom body.
type Content struct {
	Seed uint64
	Size int
}

// drawContent returns a note, a photo of one chunk, or rarely a larger photo.
func drawContent(random *rand.Rand) Content {
	content := Content{Seed: random.Uint64(), Size: 32 + random.IntN(2<<10)}
	switch draw := random.IntN(1000); {
	case draw < 3:
		content.Size += 1<<20 + random.IntN(1<<20)
	case draw < 50:
		content.Size += 56<<10 + random.IntN(96<<10)
	}
	return content
}

func (c Content) generateBody() []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], c.Seed)
	body := make([]byte, c.Size)
	_, _ = rand.NewChaCha8(seed).Read(body) // It never fails.
	return body
}

func (c Content) getMetadata() map[string]string {
	return map[string]string{seedMetadataKey: strconv.FormatUint(c.Seed, 10)}
}

// contentIndex maps the ETag of each body that was sent to its Content.
type contentIndex struct{ byETag sync.Map }

// addContent returns the body of content and its ETag.
func (i *contentIndex) addContent(content Content, isMultipart bool) (body []byte, etag string) {
	body = content.generateBody()
	etag = fmt.Sprintf("%x", md5.Sum(body))
	if isMultipart {
		var digests []byte
		for part := range slices.Chunk(body, partBytes) {
			digest := md5.Sum(part)
			digests = append(digests, digest[:]...)
		}
		etag = fmt.Sprintf("%x-%d", md5.Sum(digests), len(digests)/md5.Size)
	}
	i.byETag.Store(etag, content)
	return body, etag
}

func (i *contentIndex) findContent(etag string) (Content, bool) {
	stored, _ := i.byETag.Load(etag)
	content, isFound := stored.(Content)
	return content, isFound
}
