package layers

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

// The entry of a restore point is that of a backup, its base, and a chain of deltas. A delta is a layer with the
// state, as of one log index, of every key that has changed since an earlier one. Each round adds a recent delta,
// and a rollup is a delta that replaces an hour of those.
//
// The deltas of a chain may overlap one another and the base. The newest delta that has a key has its last change, so
// the merged layers are the state as of the last delta, provided that this precedes no copy in an earlier layer.
const (
	// linkedDeltaCount is how many preceding deltas each one names, and so how many are read at a time.
	linkedDeltaCount = 16
	// maxConcurrentReadCount bounds the requests for the small files of one range.
	maxConcurrentReadCount = 32
)

// ChainHead is the part of an Entry that only restore points have. It needs wire.ClusterVersion5.
type ChainHead struct {
	// BaseID is the backup from which the other fields of the entry come.
	BaseID string `json:"base_id"`
	// Last is the newest delta, or zero if there is none.
	Last link `json:"last,omitzero"`
	// FirstRoundID precedes the name of no bundle of the chain.
	FirstRoundID string `json:"first_round_id,omitempty"`
	// LogIndex is a Raft index up to which the chain holds every change, except those of deferred users.
	LogIndex uint64 `json:"log_index,omitempty"`
	// SourceID is the first restore point or backup that had these contents.
	SourceID string `json:"source_id,omitempty"`
	// CopiedFrom is an ID whose time precedes every write that the chain lacks, except those of deferred users.
	CopiedFrom string `json:"copied_from,omitempty"`
	// DeferredFrom is the same for the DeferredObjects records whose blobs were late or unavailable. Their users are
	// deferred, or after a long outage the records are stored as lost.
	DeferredFrom    string `json:"deferred_from,omitempty"`
	DeferredObjects int64  `json:"deferred_objects,omitempty"`
	// LostObjects counts the records that are stored as lost because the cluster had no intact copy.
	LostObjects int64 `json:"lost_objects,omitempty"`
	// IsClosed means that the chain must not be extended, because it may be of another history of the cluster, or
	// lack files. IsDamaged means that it does lack one.
	IsClosed  bool `json:"closed,omitempty"`
	IsDamaged bool `json:"damaged,omitempty"`
}

// HasDeltas reports whether the entry is more than its base.
func (h *ChainHead) HasDeltas() bool { return h.Last != link{} }

// CheckLastDelta fails unless files has the newest delta.
func (h *ChainHead) CheckLastDelta(ctx context.Context, files repository.Repository) error {
	_, err := h.Last.readContent(ctx, files)
	return err
}

// delta describes one layer of a chain. It is stored as JSON in a bundle.
type delta struct {
	RoundID  string       `json:"round_id"`
	Position CopyPosition `json:"position"`
	Layer    Layer        `json:"layer"`
	// These are as in Index.
	IncompleteUsers []ObjectAddress    `json:"incomplete_users,omitempty"`
	LostSpans       storageapi.SpanSet `json:"lost_spans,omitempty"`
	// CompletedUsers are IncompleteUsers of earlier layers whose lost records this delta has copied or replaced.
	CompletedUsers []ObjectAddress `json:"completed_users,omitempty"`
	// Deferred lists, in order, the users whose changes the delta omits.
	Deferred []deferredUser `json:"deferred,omitempty"`

	// The chain that ends with this delta has Rollups, and then RecentCount other recent deltas, of which
	// Recent names the last. A rollup has none of these fields.
	Rollups     []link `json:"rollups,omitempty"`
	RecentCount int    `json:"recent_count,omitempty"`
	Recent      []link `json:"recent,omitempty"`
	// HasNoOmissions means that the omissionSet of that chain is empty. Release 0.6.0 never sets it.
	HasNoOmissions bool `json:"no_omissions,omitempty"`

	// location is where the delta is stored.
	location link
}

// deferredUser stays as of an earlier index until all new blobs of that user are copied. Omitting
// only their records would split a batch or a rename.
type deferredUser struct {
	Position   ObjectAddress `json:"position"`
	SinceIndex uint64        `json:"since_index"`
	CopiedFrom string        `json:"copied_from"`
	// OutageCount counts the deltas during which a chunk of the user was unavailable.
	OutageCount int `json:"outage_count,omitempty"`
}

// chain is a decoded entry. Its slices are never modified in place.
type chain struct {
	entry           Entry
	base            Index
	rollups, recent []*delta
	// hasStubs means that some of recent are results of listStubs. The last one never is.
	hasStubs bool
}

// listStubs returns a stub for each recent delta before d. A stub has firstRoundID as its RoundID and, if d names it, its location.
func (d *delta) listStubs(firstRoundID string) []*delta {
	stubs := make([]*delta, d.RecentCount)
	for index := range stubs {
		stubs[index] = &delta{RoundID: firstRoundID}
		if linkIndex := index + len(d.Recent) - len(stubs); linkIndex >= 0 {
			stubs[index].location = d.Recent[linkIndex]
		}
	}
	return stubs
}

func (r *Reader) readChain(ctx context.Context, entry Entry) (chain, error) {
	return r.readChainOrStubs(ctx, entry, false)
}

// readChainOrStubs reads only the last recent delta if allowsStubs is set and that is enough to append another.
func (r *Reader) readChainOrStubs(ctx context.Context, entry Entry, allowsStubs bool) (c chain, err error) {
	c.entry = entry
	if c.base, err = r.readBaseIndex(ctx, entry); err != nil || !entry.Chain.HasDeltas() {
		return c, err
	}
	if c.recent, err = r.readDeltas(ctx, entry.Range, []link{entry.Chain.Last}); err != nil {
		return c, err
	}
	last := c.recent[0]
	if c.hasStubs = allowsStubs && last.HasNoOmissions && last.RecentCount > 0; c.hasStubs {
		c.recent = append(last.listStubs(entry.Chain.FirstRoundID), last)
	}
	for missingCount := last.RecentCount + 1 - len(c.recent); missingCount > 0; {
		links := c.recent[0].Recent
		if len(links) == 0 {
			return c, newChecksumError(c.recent[0].location.Name)
		}
		earlier, err := r.readDeltas(ctx, entry.Range, links[max(0, len(links)-missingCount):])
		if err != nil {
			return c, err
		}
		c.recent, missingCount = append(earlier, c.recent...), missingCount-len(earlier)
	}
	c.rollups, err = r.readDeltas(ctx, entry.Range, last.Rollups)
	return c, err
}

func (r *Reader) readDeltas(ctx context.Context, users wire.Range, links []link) ([]*delta, error) {
	deltas := make([]*delta, len(links))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReadCount)
	for index, location := range links {
		deltas[index] = &delta{location: location}
		reads.Go(func() error {
			content, err := location.readContent(ctx, r.files)
			if IsDamage(err) {
				r.recordDamage(Damage{File: location.Name, Range: users})
				parsed, _ := parseFileName(location.Name)
				return fmt.Errorf("choose a restore point before %s: %w", parsed.jobID, err)
			} else if err != nil {
				return err
			}
			return json.Unmarshal(content, deltas[index])
		})
	}
	return deltas, reads.Wait()
}

func (c *chain) listDeltas() []*delta { return slices.Concat(c.rollups, c.recent) }

// getLogIndex returns the index after which the next delta begins.
func (c *chain) getLogIndex() uint64 { return cmp.Or(c.entry.Chain.LogIndex, c.base.LogIndex) }

// listDeferred returns the users of the entry that the last delta has omitted.
func (c *chain) listDeferred() []deferredUser {
	if len(c.recent) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.recent[len(c.recent)-1].Deferred), func(deferred deferredUser) bool {
		return !c.entry.Range.Contains(deferred.Position.User)
	})
}

// getMinLogIndex returns an index up to which the chain holds every change of every user.
func (c *chain) getMinLogIndex() uint64 {
	index := c.getLogIndex()
	for _, deferred := range c.listDeferred() {
		index = min(index, deferred.SinceIndex)
	}
	return index
}

// buildIndex returns the index that a backup with the contents of the chain would have.
func (c *chain) buildIndex() Index {
	if len(c.recent) == 0 {
		return c.base
	}
	index, last := c.base, c.recent[len(c.recent)-1]
	index.Layers, index.IncompleteUsers = slices.Clip(index.Layers), slices.Clone(index.IncompleteUsers)
	for _, next := range c.listDeltas() {
		index.addLayer(next.Layer)
		if len(next.CompletedUsers) > 0 && !c.entry.IsPartial() { // A partial base lacks objects that no lost record stands for.
			index.IncompleteUsers = slices.DeleteFunc(index.IncompleteUsers, func(user ObjectAddress) bool {
				_, isCompleted := slices.BinarySearchFunc(next.CompletedUsers, user, ObjectAddress.Compare)
				return isCompleted
			})
		}
		index.IncompleteUsers = append(index.IncompleteUsers, next.IncompleteUsers...)
	}
	var deferredRanges []wire.Range
	for _, deferred := range c.listDeferred() {
		deferredRanges = append(deferredRanges, GetUserRange(deferred.Position.User, deferred.Position.User))
		index.IncompleteUsers = append(index.IncompleteUsers, deferred.Position)
	}
	index.LogIndex, index.LostSpans, index.Positions = min(c.getMinLogIndex(), last.Position.LogIndex), last.LostSpans, nil
	for _, users := range c.entry.Range.ListGaps(deferredRanges) {
		position := last.Position
		position.Range, position.Coverage = users, position.Coverage.SelectUsers(users)
		index.Positions = append(index.Positions, position)
	}
	return index.clip(c.entry.Range)
}

// getMaxLogIndex returns the last Raft index as of which a user of x was copied.
func (x *Index) getMaxLogIndex() uint64 {
	index := x.LogIndex
	for _, position := range x.Positions {
		index = max(index, position.LogIndex)
	}
	return index
}

// dropDeltasUpTo returns those of deltas that have changes after logIndex. An unchanged backup keeps the
// index of the one before it, so the empty deltas since then would otherwise stay in the chain.
func dropDeltasUpTo(deltas []*delta, logIndex uint64) []*delta {
	return slices.DeleteFunc(slices.Clone(deltas), func(other *delta) bool {
		return other.Position.LogIndex <= logIndex || other.isEmpty()
	})
}

// isEmpty reports whether the delta matters only while it is the last one.
func (d *delta) isEmpty() bool { return len(d.Layer.Records)+len(d.CompletedUsers) == 0 }

func listLocations(deltas []*delta) (links []link) {
	for _, next := range deltas {
		links = append(links, next.location)
	}
	return links
}

// userBlob identifies a blob in the cluster.
type userBlob struct {
	user wire.StorageID
	id   storageapi.BlobID
}

// visitDeltaBlobs passes visit each record of users in the intact catalogs of deltas, also if a later delta has replaced it.
func (r *Reader) visitDeltaBlobs(ctx context.Context, deltas []*delta, users wire.Range, visit func(*item)) error {
	var segments []Segment
	for _, next := range deltas {
		segments = append(segments, clipSegments(next.Layer.Catalog, users)...)
	}
	contents, err := r.loadSegments(ctx, segments)
	for _, next := range slices.Concat(contents...) {
		if next.item != nil {
			visit(next.item)
		}
	}
	return err
}

// readDeltaBlobs returns the blobs of users that deltas refer to.
func (r *Reader) readDeltaBlobs(ctx context.Context, deltas []*delta, users wire.Range) (map[userBlob]blobCopy, error) {
	blobs := map[userBlob]blobCopy{}
	return blobs, r.visitDeltaBlobs(ctx, deltas, users, func(record *item) {
		for _, blob := range record.blobs {
			blobs[userBlob{record.User, blob.id}] = blob
		}
	})
}
