package userdata

import (
	"iter"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// ReadRecord overwrites record with the decrypted record at key. If there is none, record.Exists is false. It does not
// expire a due record; lifecycle.LoadRecord does.
func (r *Request) ReadRecord(key envelope.RecordKey, record *Record) error {
	var result storageapi.GetResult
	err := r.RepeatForNewerRules(func() (_ storageapi.Revision, err error) {
		if result, err = r.fetchRecord(key); err == nil {
			err = r.CheckExists(result.ConfigRevision)
		}
		return result.ConfigRevision, err
	})
	if err != nil || !result.Found {
		*record = Record{Key: key}
		return err
	}
	return r.DecryptCompleteRecord(&result.Record, record)
}

// RepeatForNewerRules calls read, which returns the config revision that storage had when it read the records. If
// read has cached the flags of a later revision, it is called once more: a lifecycle pass may have finished between
// the two revisions, so the records that were read may lack its hints.
func (r *Request) RepeatForNewerRules(read func() (storageapi.Revision, error)) error {
	for isRepeat := false; ; isRepeat = true {
		revision, err := read()
		if bucketFlags := r.GetBucketFlags(); err != nil || isRepeat || bucketFlags.ConfigRevision <= revision || !bucketFlags.HasFlag(FlagHasRuleHistory) {
			return err
		}
	}
}

// ScanRecords yields the user's records that scan selects, over as many pages as
// necessary, and ends after an error.
func (r *Request) ScanRecords(scan storageapi.Scan) iter.Seq2[*storageapi.Record, error] {
	scan.User = r.KeyHandle.StorageID()
	return func(yield func(*storageapi.Record, error) bool) {
		for {
			page, err := r.Storage.ScanWithStages(r.Context, scan, r.Stages)
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range page.Records {
				if !yield(&page.Records[index], nil) {
					return
				}
			}
			if !page.More {
				return
			}
			scan.After = page.Records[len(page.Records)-1].Key
		}
	}
}
