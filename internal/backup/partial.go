package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/layers"
)

// Once a backup has given up on a partition or a blob, it waits only for repeatedOutageTimeout
// for each other one, because one failure usually makes many unavailable.
const repeatedOutageTimeout = 10 * time.Second

// describePartial returns nil if the backup has a current copy of every user of ranges.
func (m *Manifest) describePartial(ranges ...wire.Range) *adminapi.PartialBackup {
	var partial adminapi.PartialBackup
	var unavailable []wire.Range
	for index := range m.Entries {
		entry := &m.Entries[index]
		if !entry.IsPartial() || !overlapsAny(ranges, entry.Range) {
			continue
		}
		if entry.IsUnavailable {
			unavailable = append(unavailable, entry.Range)
		}
		partial.UnavailableObjects += entry.UnavailableObjects
		if copiedAt := parseID(entry.CarriedFrom); !copiedAt.IsZero() && (partial.OldestCopyAt.IsZero() || copiedAt.Before(partial.OldestCopyAt)) {
			partial.OldestCopyAt = copiedAt
		}
	}
	if len(unavailable) == 0 && partial.UnavailableObjects == 0 {
		return nil
	}
	partial.UnavailableRanges = appendRanges(nil, unavailable)
	return &partial
}

// reportPartial fails if manifest, which has been written, is that of a partial backup.
func (c *backupWriter) reportPartial(manifest *Manifest) error {
	c.state.Result.Partial = manifest.describePartial(wire.Range{})
	if c.state.Result.Partial == nil {
		return nil
	}
	return errors.Join(fmt.Errorf("backup %s is partial: %s", manifest.ID, c.state.Result.Partial), c.failure)
}

// getOutageTimeout returns how long a task waits for an unavailable partition or blob.
func (c *backupWriter) getOutageTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasUnavailableObjects || c.failure != nil {
		return repeatedOutageTimeout
	}
	return stallTimeout
}

// skipUnavailable lets the other tasks continue if err means that the partition of task is
// unavailable. It returns any other error.
func (c *backupWriter) skipUnavailable(ctx context.Context, task *Task, err error) error {
	if !wire.IsTransient(err) || ctx.Err() != nil {
		return err
	}
	c.addFailedRange(task.Range, err)
	return nil
}

// findOldestCopy returns the ID of the oldest backup from which one of parents has data, or "".
func (c *backupWriter) findOldestCopy(parents ...layers.Entry) (oldestID string) {
	for index := range parents {
		id := parents[index].CarriedFrom
		if id == "" && !parents[index].IsUnavailable {
			id = c.baseCopyID
		}
		if oldestID == "" || (id != "" && id < oldestID) {
			oldestID = id
		}
	}
	return oldestID
}

// carryOver completes manifest with the base's entries for the users that were not copied.
func (c *backupWriter) carryOver(ctx context.Context, manifest *Manifest) error {
	if len(manifest.Entries) == 0 {
		return fmt.Errorf("no partition could be copied: %w", c.failure)
	}
	for _, entry := range layers.ClipEntries(c.base.Entries, wire.Range{}.ListGaps(manifest.ListRanges())...) {
		entry.CarriedFrom = c.findOldestCopy(entry)
		entry.IsUnavailable, entry.UnavailableObjects = true, 0
		manifest.Entries = append(manifest.Entries, entry)
		manifest.TotalBytes += entry.SizeBytes
	}
	for _, users := range (wire.Range{}).ListGaps(manifest.ListRanges()) {
		entry, err := layers.WriteMissing(ctx, c.Files, c.job.ID, users)
		if err != nil {
			return err
		}
		manifest.Entries = append(manifest.Entries, entry)
	}
	manifest.sortEntries()
	return nil
}
