package userdata

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/envelope"
)

// PutBatchRecords adds the batch records of storageapi to the transaction, if that changes several objects, which have memberIDs.
func (r *Request) PutBatchRecords(memberIDs [][]byte) error {
	if len(memberIDs) < 2 || r.GetClusterVersion() < wire.ClusterVersion6 {
		return nil
	}
	now := r.GetWriteTime()
	record := Record{Key: envelope.RecordKey{Object: storageapi.LastBatchID, Kind: envelope.KindPart}}
	record.ModifiedMillis = now.UnixMilli()
	err := r.PutRecord(&record)
	record.Key.Object = storageapi.NewBatchID(memberIDs)
	record.Expiry = storageapi.Expiry{At: now.Add(storageapi.BatchRecordLifetime).Unix(), Source: storageapi.SourceFixed}
	for index := 0; index < len(memberIDs) && err == nil; index++ {
		record.Key.ID = envelope.ID(memberIDs[index])
		err = r.PutRecord(&record)
	}
	return err
}
