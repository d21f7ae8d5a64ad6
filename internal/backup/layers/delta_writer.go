package layers

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
)

const (
	// defaultRollupDeltaCount is an hour of rounds at their default interval.
	defaultRollupDeltaCount = 240
	// maxRollupCount bounds a chain whose base is not replaced. The next rollup then replaces all others.
	maxRollupCount = 48
)

var (
	// ErrNeedsBackup means that no delta can continue the copies of a range, as after a restore has re-created its partition.
	// It needs a rebase or a backup.
	ErrNeedsBackup = errors.New("the changes since the last backup are unknown, so restore points need a new one")
	// ErrChainDamaged is ErrNeedsBackup after a file of the chain was found damaged.
	ErrChainDamaged = fmt.Errorf("a file of the restore points is damaged: %w", ErrNeedsBackup)
)

// DeltaRequest asks for the next delta of the users of Base.Range.
type DeltaRequest struct {
	// Base is the entry of the newest backup, with Chain.BaseID and Chain.CopiedFrom.
	Base Entry `json:"base"`
	// Previous is the entry of the last restore point for the same range. It may be Base.
	Previous Entry   `json:"previous"`
	Lineage  Lineage `json:"lineage"`
	// LastCreateID is as Request.PreviousCreateID.
	LastCreateID string `json:"last_create_id"`
	// TimeLimit, unless zero, defers the users with many new chunks that have not been copied that long after
	// StartedAt, which defaults to the time of the call. Other users get at least minSmallUserTimeLimit.
	TimeLimit time.Duration `json:"time_limit,omitempty"`
	StartedAt time.Time     `json:"-"`
	// AllowsRebase means that the caller answers ErrNeedsBackup and IsRebaseDue with DeltaWriter.WriteRebase.
	// It needs wire.ClusterVersion6.
	AllowsRebase bool `json:"allows_rebase,omitempty"`
	// Damage lists the files of the range that jobs have found damaged.
	Damage DamageList `json:"damage,omitempty"`
	// ReleaseSlot, unless nil, precedes reads of the whole chain, so that other ranges proceed meanwhile. Its result follows them.
	ReleaseSlot func() (reacquire func()) `json:"-"`
}

// DeltaResult describes the chain after a request.
type DeltaResult struct {
	// Entry has no Chain.SourceID if its contents are new.
	Entry Entry `json:"entry"`
	// IsRollupDue asks the caller for DeltaWriter.WriteRollup. IsRollupOverdue means that those keep failing.
	IsRollupDue     bool `json:"-"`
	IsRollupOverdue bool `json:"rollup_overdue,omitempty"`
	// IsRebaseDue means that the base is partial, or that the partition has purged deletions which a rollup needs.
	IsRebaseDue bool `json:"-"`
}

// DeltaWriter extends the chain of one range. It keeps that chain in memory, so that a round
// reads nothing from the repository. The zero value is ready, and safe for concurrent use.
type DeltaWriter struct {
	// rollupDeltaCount, unless zero, replaces defaultRollupDeltaCount in tests.
	rollupDeltaCount int

	mutex sync.Mutex
	// current is the chain of the last request, and next its result, which the caller may not have stored.
	current, next *cachedChain
	// rollup, unless nil, waits for the next delta.
	rollup *finishedRollup
	// rebase, unless nil, is the result of the last WriteRebase, which ended at rebasedAt.
	rebase    *finishedRebase
	rebasedAt time.Time
	// damage is what CheckChain has found last, and what other reads have found since.
	damage DamageList

	// checkedSegments holds those that CheckChain has selected in its current cycle. Only that uses it.
	checkedSegments map[segmentKey]bool
}

type cachedChain struct {
	chain
	blobs *chainBlobs
	// addedBlobs are those of the last delta. They join blobs only once a request shows that the caller has stored it.
	addedBlobs map[userBlob]blobCopy
	// omissions is nil until it is read.
	omissions omissionSet
}

type finishedRollup struct {
	// source is the chain from which the rollup began.
	source chain
	// rollups replace those of source.
	rollups []*delta
	// omissions are those of the base and rollups.
	omissions omissionSet
}

func (c *cachedChain) isOf(entry *Entry) bool {
	return c != nil && c.entry.Index == entry.Index && c.entry.Range == entry.Range && c.entry.Chain.Last == entry.Chain.Last
}

// WriteDelta adds the changes that view has after request.Previous to bundler. The result is
// valid once that is flushed. It fails with wire.ErrStale unless view holds the whole range.
func (w *DeltaWriter) WriteDelta(ctx context.Context, view export.View, bundler *Bundler, request DeltaRequest) (DeltaResult, error) {
	if !view.GetRange().Covers(request.Base.Range) {
		return DeltaResult{}, fmt.Errorf("the partition has range %s, which does not cover %s: %w", view.GetRange(), request.Base.Range, wire.ErrStale)
	}
	// Requests that waited for one whose repository hangs would each keep a view open.
	if !w.mutex.TryLock() {
		return DeltaResult{}, fmt.Errorf("an earlier delta of range %s is still being written: %w", request.Base.Range, wire.ErrUnavailable)
	}
	defer w.mutex.Unlock()
	reader := NewReader(bundler.files)
	defer func() { w.damage = w.damage.Add(reader.ListDamage()...) }()
	newBase, err := w.selectChain(ctx, reader, view, &request)
	if err != nil {
		return DeltaResult{}, err
	}
	current := w.current
	if err := current.loadOmissions(ctx, reader); err != nil {
		return DeltaResult{}, err
	}
	changes := changeSet{
		reader: reader, view: view, bundler: bundler, chain: current, sinceIndex: current.getLogIndex(),
		startedAt: cmp.Or(request.StartedAt, time.Now()), timeLimit: request.TimeLimit, releaseSlot: request.ReleaseSlot,
	}
	added, err := changes.writeLayer(ctx)
	if err != nil {
		return DeltaResult{}, err
	}

	next := *current
	next.addedBlobs, next.omissions = changes.writtenBlobs, changes.omissions
	isShortened := w.shortenChain(ctx, bundler.files, &next, newBase, added.Deferred)
	head := &next.entry.Chain
	head.LogIndex, head.CopiedFrom = view.GetIndex(), bundler.roundID
	if isShortened || current.needsDelta(added) {
		added.HasNoOmissions = !isShortened && len(next.omissions) == 0
		if err := next.appendDelta(ctx, bundler, added); err != nil {
			return DeltaResult{}, err
		}
	}
	changes.describeOmissions(head)
	w.next = &next
	dueCount := cmp.Or(w.rollupDeltaCount, defaultRollupDeltaCount)
	result := DeltaResult{Entry: next.entry, IsRollupDue: len(next.recent) >= dueCount && w.rollup == nil, IsRollupOverdue: len(next.recent) >= 3*dueCount}
	if request.AllowsRebase && (next.entry.IsPartial() || result.IsRollupDue && !view.KnowsChangesSince(next.getRollupStart().getLogIndex())) {
		result.IsRebaseDue, result.IsRollupDue = true, false
	}
	return result, nil
}

// describeOmissions sets the fields of head that say what the chain lacks after the layer of s.
func (s *changeSet) describeOmissions(head *ChainHead) {
	unavailableCount, lostCount := s.omissions.countRecords()
	head.DeferredFrom, head.DeferredObjects, head.LostObjects = "", s.deferredObjectCount+unavailableCount, lostCount
	if earlier := &s.chain.entry.Chain; unavailableCount > 0 {
		head.DeferredFrom = cmp.Or(earlier.DeferredFrom, earlier.CopiedFrom)
	}
	for _, deferred := range s.deferred {
		head.DeferredFrom = min(cmp.Or(head.DeferredFrom, deferred.CopiedFrom), deferred.CopiedFrom)
	}
}

func (c *cachedChain) loadOmissions(ctx context.Context, reader *Reader) error {
	if c.omissions != nil {
		return nil
	} else if c.hasStubs {
		c.omissions = omissionSet{}
		return nil
	}
	omissions, err := reader.readOmissions(ctx, &c.chain)
	if err == nil {
		c.omissions = omissions
	}
	return err
}

// replaceStubs reads the whole chain if c has stubs. releaseSlot is as DeltaRequest.ReleaseSlot.
func (c *cachedChain) replaceStubs(ctx context.Context, reader *Reader, releaseSlot func() func()) error {
	if !c.hasStubs {
		return nil
	} else if releaseSlot != nil {
		defer releaseSlot()()
	}
	loaded, err := reader.readChain(ctx, c.entry)
	if err == nil {
		c.chain = loaded
	}
	return err
}

// needsAllDeltas reports whether request may shorten its chain, or must search that for a damaged file.
func (w *DeltaWriter) needsAllDeltas(request *DeltaRequest) bool {
	return w.rollup != nil || w.rebase != nil || request.Previous.Chain.BaseID != request.Base.Chain.BaseID || len(w.damage)+len(request.Damage) > 0
}

// PrefetchChain reads what WriteDelta would read of entry, its Previous, so that the reads of many ranges can overlap.
// WriteDelta repeats a read that has failed, and reports its error. If the chain has at most maxCheckedDeltaCount recent
// deltas, it also checks the description of each, so that WriteDelta does not extend a chain that has lost a bundle.
func (w *DeltaWriter) PrefetchChain(ctx context.Context, files repository.Repository, entry Entry, maxCheckedDeltaCount int) {
	if entry.IsMissing() || entry.Chain.IsClosed || !w.mutex.TryLock() {
		return
	}
	defer w.mutex.Unlock()
	if reader := NewReader(files); !w.next.isOf(&entry) && !w.current.isOf(&entry) {
		if loaded, err := reader.readChainOrStubs(ctx, entry, true); err == nil {
			if w.setCurrent(&cachedChain{chain: loaded, blobs: &chainBlobs{}}); !loaded.hasStubs {
				_ = w.current.loadStoredBlobs(ctx, reader)
			} else if len(loaded.recent) <= maxCheckedDeltaCount {
				_, _ = reader.readChain(ctx, entry) // The reader records the damage. The stubs remain, so the catalogs stay unread.
			}
			w.damage = w.damage.Add(reader.ListDamage()...)
		}
	}
}

func (w *DeltaWriter) setCurrent(c *cachedChain) {
	if c.blobs.stored == nil {
		c.blobs.stored = map[userBlob]blobCopy{}
	}
	maps.Copy(c.blobs.stored, c.addedBlobs)
	w.current, w.next, c.addedBlobs = c, nil, nil
}

// selectChain sets current. It also returns the chain of request.Base, if that should replace the base of current.
func (w *DeltaWriter) selectChain(ctx context.Context, reader *Reader, view export.View, request *DeltaRequest) (newBase *cachedChain, _ error) {
	previous, err := w.loadChain(ctx, reader, view, request, request.Previous)
	failure := ErrNeedsBackup
	if errors.Is(err, ErrChainDamaged) {
		failure = err
	} else if err != nil {
		return nil, err
	}
	var replacements []Entry
	if w.rebase != nil && (!w.rebase.isFor(&request.Previous) || previous != nil && w.rebase.entry.Index == request.Previous.Index) {
		w.rebase = nil
	} else if w.rebase != nil {
		replacements = append(replacements, w.rebase.entry)
	}
	// A partial backup may have older copies than an intact chain, and a rebase reuses the blobs of a broken one.
	isLaterBackup := request.Previous.Chain.BaseID != request.Base.Chain.BaseID
	if previous == nil && (isLaterBackup || !request.AllowsRebase) || isLaterBackup && !request.Base.IsPartial() {
		replacements = append(replacements, request.Base)
	}
	for _, entry := range replacements {
		loaded, err := w.loadChain(ctx, reader, view, request, entry)
		if err != nil && !errors.Is(err, ErrChainDamaged) {
			return nil, err
		} else if loaded != nil && (newBase == nil || loaded.base.LogIndex >= newBase.base.LogIndex) {
			newBase = loaded
		}
	}
	if newBase == nil {
		w.rebase = nil
	}
	switch {
	case previous == nil && newBase == nil:
		return nil, failure
	case previous == nil || newBase != nil && newBase.base.LogIndex >= previous.getLogIndex():
		w.setCurrent(newBase)
		return nil, nil
	case newBase != nil && newBase.base.LogIndex < previous.base.LogIndex:
		if previous.entry.isRebased() { // It needs no manifest, so a prune may delete the earlier backup.
			previous.entry.Chain.BaseID = request.Base.Chain.BaseID
		}
		newBase = nil // The deltas do not reach back that far.
	}
	w.setCurrent(previous)
	return newBase, nil
}

// loadChain returns nil if view cannot continue the chain of entry, and also ErrChainDamaged if that is damaged.
func (w *DeltaWriter) loadChain(ctx context.Context, reader *Reader, view export.View, request *DeltaRequest, entry Entry) (*cachedChain, error) {
	if entry.IsMissing() || entry.Chain.IsClosed {
		return nil, nil
	}
	loaded := cachedChain{blobs: &chainBlobs{}}
	var err error
	switch {
	case w.next.isOf(&entry):
		loaded = *w.next
	case w.current.isOf(&entry):
		loaded = *w.current
	default:
		loaded.chain, err = reader.readChainOrStubs(ctx, entry, true)
	}
	if loaded.entry = entry; err == nil && w.needsAllDeltas(request) {
		err = loaded.replaceStubs(ctx, reader, request.ReleaseSlot)
	}
	if errors.Is(err, wire.ErrCorrupt) || err == nil && w.isDamaged(&loaded.chain, request) {
		return nil, ErrChainDamaged
	} else if err != nil {
		return nil, err
	}
	// A log index means nothing in another history; see planLayer.
	isSameHistory := loaded.base.Lineage == request.Lineage && loaded.base.JobID <= request.LastCreateID
	isKnown := view.KnowsChangesSince(loaded.getMinLogIndex()) && max(loaded.getLogIndex(), loaded.base.getMaxLogIndex()) <= view.GetIndex()
	if !isSameHistory || !isKnown {
		return nil, nil
	}
	return &loaded, nil
}

// shortenChain replaces the base of c with newBase, or else some of its deltas with the finished rollup. Neither
// may have a later state of a user than the deltas have, so both wait for the users who were deferred before them.
func (w *DeltaWriter) shortenChain(ctx context.Context, files repository.Repository, c *cachedChain, newBase *cachedChain, deferred []deferredUser) (isShortened bool) {
	isAfterDeferred := func(logIndex uint64) bool {
		return slices.ContainsFunc(deferred, func(user deferredUser) bool { return user.SinceIndex < logIndex })
	}
	if w.rollup != nil && (w.rollup.source.entry.Index != c.entry.Index || !slices.Equal(listLocations(w.rollup.source.rollups), listLocations(c.rollups))) {
		w.rollup = nil
	}
	// A recent delta may have copied what the rollup lacks, and the rollup may have gone to another mount.
	if w.rollup != nil && (!c.omissions.includesUnavailable(w.rollup.omissions) || w.rollup.checkLastDelta(ctx, files) != nil) {
		w.rollup = nil
	}
	switch {
	case newBase != nil && !isAfterDeferred(newBase.base.getMaxLogIndex()):
		c.entry, c.base, w.rollup = newBase.entry, newBase.base, nil
		c.rollups, c.recent = dropDeltasUpTo(c.rollups, c.base.LogIndex), dropDeltasUpTo(c.recent, c.base.LogIndex)
	case w.rollup != nil && !isAfterDeferred(w.rollup.getLogIndex()) && w.rollup.getLogIndex() <= c.getLogIndex():
		c.rollups, c.recent = w.rollup.rollups, dropDeltasUpTo(c.recent, w.rollup.getLogIndex())
	default:
		return false
	}
	// A prune may delete the blobs to which only the dropped deltas refer.
	c.blobs, c.omissions = &chainBlobs{pending: c.blobs.pending}, nil
	return true
}

func (r *finishedRollup) getLogIndex() uint64 { return r.rollups[len(r.rollups)-1].Position.LogIndex }

func (r *finishedRollup) checkLastDelta(ctx context.Context, files repository.Repository) error {
	_, err := r.rollups[len(r.rollups)-1].location.readContent(ctx, files)
	return err
}

// getRollupStart returns the part of c that the next rollup follows.
func (c *chain) getRollupStart() *chain {
	start := &chain{entry: c.entry, base: c.base}
	start.entry.Chain.LogIndex = c.base.LogIndex
	if count := len(c.rollups); count > 0 && count < maxRollupCount {
		start.rollups, start.entry.Chain.LogIndex = slices.Clip(c.rollups), c.rollups[count-1].Position.LogIndex
	}
	return start
}

// needsDelta is false if added says nothing new. A merge of returned replicas may have changed only its coverage.
func (c *chain) needsDelta(added *delta) bool {
	if len(c.recent) == 0 || !added.isEmpty() || len(added.Deferred)+len(c.listDeferred()) > 0 {
		return true
	}
	isSameLoss := slices.Equal(added.LostSpans, c.recent[len(c.recent)-1].LostSpans.SelectUsers(c.entry.Range))
	return !isSameLoss || keepsTombstones(added.Position.Coverage, c.base.Lineage)
}

// appendDelta stores the description of added, and makes it the last delta of c.
func (c *chain) appendDelta(ctx context.Context, bundler *Bundler, added *delta) error {
	added.Rollups, added.RecentCount = listLocations(c.rollups), len(c.recent)
	added.Recent = listLocations(c.recent[max(0, len(c.recent)-linkedDeltaCount):])
	if !c.base.keepsTombstones() {
		coverage := slices.Clone(added.Position.Coverage)
		for index := range coverage {
			coverage[index].PurgedIncarnation = max(coverage[index].PurgedIncarnation, placement.GetIncarnationOrder(c.base.Lineage.Incarnation))
		}
		added.Position.Coverage = coverage
	}
	if err := added.store(ctx, bundler); err != nil {
		return err
	}
	c.recent = append(slices.Clip(c.recent), added)
	if c.entry.IsUnavailable { // The deltas reach back to the copy that the backup has carried over, which may be partial itself.
		if c.entry.IsUnavailable, c.entry.UnavailableObjects = false, int64(len(c.base.IncompleteUsers)); !c.entry.IsPartial() {
			c.entry.CarriedFrom = ""
		}
	}
	head := &c.entry.Chain
	head.Last, head.SourceID, head.FirstRoundID = added.location, "", added.RoundID
	for _, other := range c.listDeltas() {
		head.FirstRoundID = min(head.FirstRoundID, other.RoundID)
	}
	return nil
}

func (d *delta) store(ctx context.Context, bundler *Bundler) error {
	encoded, err := json.Marshal(d)
	if err != nil {
		return err
	}
	d.location = link{SizeBytes: len(encoded), Digest: sha256.Sum256(encoded)}
	d.location.Name, d.location.Offset, err = bundler.addContent(ctx, d.Position.Range.Start, encoded)
	return err
}

// WriteRollup writes one delta with the changes of the recent deltas of entry, a durable result of WriteDelta. It reads
// them from view, because reads of the repository may be charged for. It runs beside WriteDelta, which then uses the result.
func (w *DeltaWriter) WriteRollup(ctx context.Context, files repository.Repository, view export.View, entry Entry) error {
	reader, bundler := NewReader(files), NewBundler(files, entry.Chain.CopiedFrom)
	source, err := reader.readChain(ctx, entry)
	if errors.Is(err, wire.ErrCorrupt) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.current, w.next = nil, nil // The next request finds the damage too, and starts from the base.
		w.damage = w.damage.Add(reader.ListDamage()...)
	}
	if err != nil {
		return err
	}
	start := source.getRollupStart()
	rollup, sinceIndex := &finishedRollup{source: source, rollups: start.rollups}, start.getLogIndex()
	if !view.GetRange().Covers(entry.Range) || !view.KnowsChangesSince(sinceIndex) || view.GetIndex() < source.getLogIndex() {
		return fmt.Errorf("the partition does not know the changes of range %s after index %d: %w", entry.Range, sinceIndex, wire.ErrStale)
	}
	omissions, err := reader.readOmissions(ctx, start) // A recent delta may have copied them.
	if err != nil {
		return err
	}
	changes := changeSet{
		reader: reader, view: view, bundler: bundler, sinceIndex: sinceIndex, isRollup: true,
		chain: &cachedChain{chain: source, blobs: &chainBlobs{}, omissions: omissions},
	}
	added, err := changes.writeLayer(ctx)
	if err == nil {
		err = errors.Join(added.store(ctx, bundler), bundler.Flush(ctx))
	}
	if err != nil {
		return err
	}
	rollup.rollups, rollup.omissions = append(rollup.rollups, added), changes.omissions
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rollup = rollup
	return nil
}
