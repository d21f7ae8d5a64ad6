package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// Archive is the key archive of one cluster.
type Archive struct {
	Repository repository.Repository
	Cluster    wire.ClusterID
}

// listing is the content of the archive's directory at one time.
type listing struct {
	// files ascend by incarnation. In each, base parts precede manifests, which
	// precede segments.
	files []file
	// latest is the file that reaches furthest, or zero.
	latest file
	chain
	// allSegmentBytes counts the segments after the base, also those that follow a gap.
	allSegmentBytes                           int64
	isUnconfirmed, hasConfirmation, isDamaged bool
}

// chain is the newest complete base and the segments that continue it.
type chain struct {
	// manifest is zero if the archive has no complete base.
	manifest     file
	segments     []file
	end          state.HistoryPosition
	baseBytes    int64
	segmentBytes int64
}

// compareEnds orders files by the end of the history that they hold.
func compareEnds(left, right file) int {
	return cmp.Or(cmp.Compare(left.incarnation, right.incarnation), cmp.Compare(left.end.Sequence, right.end.Sequence))
}

func (a Archive) listFiles(ctx context.Context) (found listing, err error) {
	listed, err := a.Repository.List(ctx, getClusterPrefix(a.Cluster))
	if err != nil {
		return found, err
	}
	// An S3 server may list in any order.
	slices.SortFunc(listed, func(left, right repository.File) int { return cmp.Compare(left.Name, right.Name) })
	baseBytes, partCounts := map[file]int64{}, map[file]int{}
	for _, stored := range slices.Compact(listed) {
		found.isUnconfirmed = found.isUnconfirmed || stored.Name == a.getUnconfirmedName()
		found.hasConfirmation = found.hasConfirmation || stored.Name == a.getConfirmationName()
		found.isDamaged = found.isDamaged || stored.Name == a.getDamageName()
		parsed, isValid := parseName(a.Cluster, stored.Name)
		if !isValid {
			continue
		}
		if found.files = append(found.files, parsed); compareEnds(parsed, found.latest) >= 0 {
			found.latest = parsed
		}
		if parsed.kind == KindSegment && compareEnds(parsed, found.manifest) > 0 {
			found.allSegmentBytes += stored.SizeBytes
		}
		switch base := (file{incarnation: parsed.incarnation, end: parsed.end}); {
		case parsed.kind == KindBasePart:
			baseBytes[base] += stored.SizeBytes
			partCounts[base]++
		case parsed.kind == KindManifest:
			if partCounts[base] >= parsed.partIndex {
				found.chain = chain{manifest: parsed, end: parsed.end, baseBytes: baseBytes[base]}
				found.allSegmentBytes = 0
			}
		case parsed.incarnation != found.manifest.incarnation || parsed.end.Sequence <= found.end.Sequence:
		case parsed.start == found.end || parsed.start.Sequence < found.end.Sequence:
			// Segments overlap if a deposed leader was still writing.
			found.segments, found.end = append(found.segments, parsed), parsed.end
			found.segmentBytes += stored.SizeBytes
		}
	}
	if found.isUnconfirmed {
		found.isUnconfirmed, err = a.readFlag(ctx, a.getUnconfirmedName())
	}
	if found.hasConfirmation && err == nil {
		found.hasConfirmation, err = a.HasConfirmation(ctx)
	}
	return found, err
}

// findUnusedFile returns the earliest file with changes that the chain lacks, if any.
// Base parts do not count, because a base in progress may be ahead of the segments.
func (l *listing) findUnusedFile() (unused file, found bool) {
	end := file{incarnation: l.manifest.incarnation, end: l.end}
	for _, candidate := range selectAcknowledgeable(l.files) {
		if compareEnds(candidate, end) > 0 && (!found || compareEnds(candidate, unused) < 0) {
			unused, found = candidate, true
		}
	}
	return unused, found
}

// listChainFiles returns the manifest, the base parts and the segments, in that order.
func (c *chain) listChainFiles() []file {
	if c.manifest.kind == 0 {
		return nil
	}
	files := []file{c.manifest}
	for index := range c.manifest.partIndex {
		files = append(files, file{kind: KindBasePart, incarnation: c.manifest.incarnation, end: c.manifest.end, partIndex: index})
	}
	return append(files, c.segments...)
}

// readFile returns the body of a file, and its signer if it has a valid signature.
func (a Archive) readFile(ctx context.Context, described file) (body []byte, signer receipt.PublicKey, err error) {
	name := described.getName(a.Cluster)
	content, err := a.Repository.Get(ctx, name)
	if err != nil {
		return nil, signer, err
	}
	_, body, signature, err := splitFile(name, content)
	return body, findSigner(name, body, signature), err
}
