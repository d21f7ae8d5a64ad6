package engine

import (
	"bytes"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// usageCounterKey is the key of the entry of KindHold with the storageapi.Usage of a user's records. Keeping it costs
// each write two reads of the index, so a user has none until a commit has a quota. No backup has it.
var usageCounterKey = []byte{'u'}

// GetUsage returns what the entry of a record at key adds to its user's usage.
func (e *Entry) GetUsage(key []byte) storageapi.Usage {
	if e.Revision == 0 || e.Deleted {
		return storageapi.Usage{}
	}
	return storageapi.GetRecordUsage(key, e.Attributes.ContentSize, &e.Expiry)
}

// UsageCounter is the content of the entry at usageCounterKey.
type UsageCounter struct {
	storageapi.Usage
	// lastKey, unless it is empty, is the key after which Usage lacks the user's records.
	lastKey []byte
}

// IsComplete reports whether the counter has all records of its user.
func (c *UsageCounter) IsComplete() bool { return len(c.lastKey) == 0 }

func decodeUsageCounter(entry *Entry) (UsageCounter, error) {
	decoder := wire.NewDecoder(entry.Inline)
	counter := UsageCounter{Usage: storageapi.DecodeUsage(decoder)}
	counter.lastKey = bytes.Clone(decoder.Next(decoder.Remaining()))
	return counter, finishDecoding(decoder, "usage counter")
}

// readUsageCounter requires that user has a counter.
func (t Transaction) readUsageCounter(user wire.StorageID) (UsageCounter, error) {
	entry, err := t.GetEntry(KindHold, user, usageCounterKey)
	if err != nil {
		return UsageCounter{}, err
	}
	return decodeUsageCounter(&entry)
}

func (t Transaction) putUsageCounter(user wire.StorageID, revision uint64, counter *UsageCounter) {
	t.partition.users[user] |= userCountedBit
	t.PutEntry(KindHold, user, usageCounterKey, &Entry{Revision: revision, Inline: append(counter.Append(nil), counter.lastKey...)})
}

// sumUsageAndClose returns the usage of the records of the cursor.
func (c *cursor) sumUsageAndClose() (usage storageapi.Usage, _ error) {
	err := c.visitAndClose(func(item *Item) bool {
		usage.Replace(storageapi.Usage{}, item.GetUsage(item.Key))
		return true
	})
	return usage, err
}

// OpenUsageCounter returns the counter of user. If that is absent or incomplete, it first adds up to maxRecordCount of
// the user's records to it, or all if that is zero. Tombstones do not count, because the replicas drop them at different times.
func (t Transaction) OpenUsageCounter(user wire.StorageID, revision uint64, maxRecordCount int) (counter UsageCounter, err error) {
	if t.GetUser(user).hasUsageCounter() {
		if counter, err = t.readUsageCounter(user); err != nil || counter.IsComplete() {
			return counter, err
		}
	}
	cursor, err := t.partition.openCursor(&storageapi.Scan{User: user, After: counter.lastKey})
	if err != nil {
		return counter, err
	}
	counter.lastKey = nil
	recordCount := 0
	err = cursor.visitAndClose(func(item *Item) bool {
		counter.Replace(storageapi.Usage{}, item.GetUsage(item.Key))
		if recordCount++; recordCount == maxRecordCount {
			counter.lastKey = bytes.Clone(item.Key)
		}
		return counter.IsComplete()
	})
	if err == nil {
		t.putUsageCounter(user, revision, &counter)
	}
	return counter, err
}

// PutCounted is Put for an entry that may change the usage. It updates the user's counter, if there is one that has reached key.
func (t Transaction) PutCounted(user wire.StorageID, key []byte, entry *Entry) error {
	if t.GetUser(user).hasUsageCounter() {
		replaced, err := t.Get(user, key)
		if err != nil {
			return err
		}
		if removed, added := replaced.GetUsage(key), entry.GetUsage(key); removed != added {
			counter, err := t.readUsageCounter(user)
			if err != nil {
				return err
			}
			if counter.IsComplete() || bytes.Compare(key, counter.lastKey) <= 0 {
				counter.Replace(removed, added)
				t.putUsageCounter(user, entry.Revision, &counter)
			}
		}
	}
	t.Put(user, key, entry)
	return nil
}

// GetUsage reads the complete counter of user, or else sums the user's index entries. It fails with wire.ErrErased if the user is fenced.
func (p *Partition) GetUsage(user wire.StorageID) (result storageapi.UsageResult, err error) {
	entry, configRevision, err := p.GetEntry(KindHold, user, usageCounterKey)
	if err != nil {
		return result, err
	}
	if entry.Revision != 0 {
		if counter, err := decodeUsageCounter(&entry); err != nil || counter.IsComplete() {
			return storageapi.UsageResult{Usage: counter.Usage, HasCounter: true, ConfigRevision: configRevision}, err
		}
	}
	page, cursor, err := p.startScan(&storageapi.Scan{User: user})
	if err == nil {
		result.ConfigRevision = page.ConfigRevision
		result.Usage, err = cursor.sumUsageAndClose()
	}
	return result, err
}
