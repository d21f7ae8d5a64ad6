package layers

import (
	"context"
	"errors"
	"hash/crc32"
	"math"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// CompactionPeriod bounds how long new backups keep depending on a segment that
	// holds a deleted record.
	CompactionPeriod = 12 * 24 * time.Hour
	// maxLayerCount bounds the requests of a restore when backups are frequent.
	maxLayerCount = 24
	// The layers of a range, or of a user, are rewritten before they exceed twice its
	// live bytes plus slackBytes.
	slackBytes        = 4 << 20
	minLargeUserBytes = 1 << 20
	// itemOverheadBytes estimates what a segment adds to a record.
	itemOverheadBytes = 32
)

// plan says which items a new layer holds.
type plan struct {
	users wire.Range
	// base joins the parents. It tells which blobs the repository has.
	base Index
	// parentRanges holds the users whom base has a copy of.
	parentRanges []wire.Range
	// extensible holds the users whose revisions in base compare with those of the view.
	extensible []wire.Range
	// The layer holds the changes after base.LogIndex, and everything in rewritten.
	rewritten []wire.Range
	// The blobs of the users in inspected are compared with the repository.
	inspected []wire.Range
	// liveBytes holds the size of each user's records.
	liveBytes  map[wire.StorageID]int64
	hasChanges bool
	// keepsTombstones is as Index.keepsTombstones for the new index.
	keepsTombstones bool
}

func (r *Reader) planLayer(ctx context.Context, view export.View, request *Request) (*plan, error) {
	p := &plan{users: request.Range.Intersect(view.GetRange()), liveBytes: map[wire.StorageID]int64{}}
	p.base = Index{LogIndex: math.MaxUint64, CompactedAt: request.StartedAt}
	p.keepsTombstones = keepsTombstones(view.GetCoverage(p.users), request.Lineage)
	for _, entry := range ClipEntries(request.Parents, p.users) {
		parent, err := r.ReadRestorableIndex(ctx, entry)
		if errors.Is(err, wire.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, err
		}
		p.parentRanges = append(p.parentRanges, entry.Range)
		// A prune selects bundles by their age, so no index may name one.
		if entry.Chain.HasDeltas() || request.StoresLocations && !parent.HasLocations || p.keepsTombstones && !parent.keepsTombstones() {
			p.rewritten = append(p.rewritten, entry.Range)
		}
		// A log index means nothing in another history, such as that of a cluster
		// whose disks were all rolled back to before the parent's job.
		if p.base.appendContents(parent); parent.Lineage == request.Lineage && parent.JobID <= request.PreviousCreateID {
			p.extensible = append(p.extensible, entry.Range)
			p.base.mergeBounds(parent)
		}
	}
	p.rewritten = append(p.rewritten, p.users.ListGaps(p.extensible)...)
	p.addRepairs(request)
	isOversized, err := p.measureUsers(view)
	if isOversized || request.IsFull || !view.KnowsChangesSince(p.base.LogIndex) || len(p.base.Layers) >= maxLayerCount ||
		isCompactionDue(p.base.CompactedAt, request.StartedAt, view.GetRange().Start) {
		p.rewritten = []wire.Range{p.users}
	}
	return p, err
}

// mergeBounds makes the log index and the compaction time hold for other too.
func (x *Index) mergeBounds(other Index) {
	if x.LogIndex = min(x.LogIndex, other.LogIndex); other.CompactedAt.Before(x.CompactedAt) {
		x.CompactedAt = other.CompactedAt
	}
}

// isCompactionDue spreads the partitions evenly over CompactionPeriod.
func isCompactionDue(compactedAt, now time.Time, partitionStart wire.StorageID) bool {
	phase := time.Duration(crc32.ChecksumIEEE(partitionStart[:])) * time.Second % CompactionPeriod
	return !now.Add(phase).Truncate(CompactionPeriod).Equal(compactedAt.Add(phase).Truncate(CompactionPeriod))
}

func (p *plan) addRepairs(request *Request) {
	for _, segment := range p.base.listSegments() {
		if request.Damage.includes(segment.Name, segment.Range) {
			p.rewritten = append(p.rewritten, segment.Range)
		}
	}
	for _, address := range p.base.IncompleteUsers {
		p.rewritten = append(p.rewritten, GetUserRange(address.User, address.User))
	}
	for _, damage := range request.Damage {
		if strings.HasPrefix(damage.File, blobDirectory) || damage.File == "" {
			p.inspected = append(p.inspected, damage.Range)
		}
	}
}

func (p *plan) isChanged(revision storageapi.Revision) bool {
	return storageapi.GetEntryIndex(revision) > p.base.LogIndex
}

// measureUsers rewrites each large user whose layers would become oversized, and
// reports whether those of the whole range would.
func (p *plan) measureUsers(view export.View) (isOversized bool, _ error) {
	storedBytes := map[wire.StorageID]int64{}
	for _, size := range p.base.LargeUsers {
		storedBytes[size.Position.User] = size.SizeBytes
	}
	var totalLiveBytes, totalStoredBytes int64
	err := view.VisitSizes(p.users, func(user wire.StorageID, revision storageapi.Revision, sizeBytes int) {
		if sizeBytes > 0 {
			p.liveBytes[user] += int64(sizeBytes + itemOverheadBytes)
			totalLiveBytes += int64(sizeBytes + itemOverheadBytes)
		}
		if p.isChanged(revision) {
			p.hasChanges = true
			totalStoredBytes += int64(sizeBytes + itemOverheadBytes)
			if _, isLarge := storedBytes[user]; isLarge {
				storedBytes[user] += int64(sizeBytes + itemOverheadBytes)
			}
		}
	})
	for user, sizeBytes := range storedBytes {
		if sizeBytes > 2*p.liveBytes[user]+slackBytes {
			p.rewritten = append(p.rewritten, GetUserRange(user, user))
		}
	}
	for _, layer := range p.base.Layers {
		for index, segment := range layer.Records {
			// A file that was clipped into several references counts once.
			if index == 0 || layer.Records[index-1].Name != segment.Name {
				totalStoredBytes += segment.SizeBytes
			}
		}
	}
	// The first and last file of each layer may be shared with a neighboring range.
	return p.hasChanges && totalStoredBytes > 2*totalLiveBytes+slackBytes+2*targetSegmentBytes, err
}
