package engine

import (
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

func decodeUsageCounter(entry *Entry) (storageapi.Usage, error) {
	decoder := wire.NewDecoder(entry.Inline)
	usage := storageapi.DecodeUsage(decoder)
	return usage, finishDecoding(decoder, "usage counter")
}

// sumUsageAndClose returns the usage of the records of the cursor.
func (c *cursor) sumUsageAndClose() (usage storageapi.Usage, _ error) {
	err := c.visitAndClose(func(item *Item) bool {
		usage.Replace(storageapi.Usage{}, item.GetUsage(item.Key))
		return true
	})
	return usage, err
}

// OpenUsageCounter returns the counter of user. If there is none, it creates one from all of the user's index entries.
func (t Transaction) OpenUsageCounter(user wire.StorageID, revision uint64) (storageapi.Usage, error) {
	if t.GetUser(user).hasUsageCounter() {
		entry, err := t.GetEntry(KindHold, user, usageCounterKey)
		if err != nil {
			return storageapi.Usage{}, err
		}
		return decodeUsageCounter(&entry)
	}
	cursor, err := t.partition.openCursor(&storageapi.Scan{User: user})
	if err != nil {
		return storageapi.Usage{}, err
	}
	usage, err := cursor.sumUsageAndClose()
	if err == nil {
		t.partition.users[user] |= userCountedBit
		t.PutEntry(KindHold, user, usageCounterKey, &Entry{Revision: revision, Inline: usage.Append(nil)})
	}
	return usage, err
}

// PutCounted is Put for an entry that may change the usage. It updates the user's counter, if there is one.
func (t Transaction) PutCounted(user wire.StorageID, key []byte, entry *Entry) error {
	if t.GetUser(user).hasUsageCounter() {
		replaced, err := t.Get(user, key)
		if err != nil {
			return err
		}
		if removed, added := replaced.GetUsage(key), entry.GetUsage(key); removed != added {
			usage, err := t.OpenUsageCounter(user, entry.Revision)
			if err != nil {
				return err
			}
			usage.Replace(removed, added)
			t.PutEntry(KindHold, user, usageCounterKey, &Entry{Revision: entry.Revision, Inline: usage.Append(nil)})
		}
	}
	t.Put(user, key, entry)
	return nil
}

// GetUsage reads the counter of user, or else sums the user's index entries. It fails with wire.ErrErased if the user is fenced.
func (p *Partition) GetUsage(user wire.StorageID) (result storageapi.UsageResult, err error) {
	counter, configRevision, err := p.GetEntry(KindHold, user, usageCounterKey)
	if err != nil {
		return result, err
	}
	if counter.Revision != 0 {
		result.HasCounter, result.ConfigRevision = true, configRevision
		result.Usage, err = decodeUsageCounter(&counter)
		return result, err
	}
	page, cursor, err := p.startScan(&storageapi.Scan{User: user})
	if err == nil {
		result.ConfigRevision = page.ConfigRevision
		result.Usage, err = cursor.sumUsageAndClose()
	}
	return result, err
}
