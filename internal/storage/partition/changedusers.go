package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (r *replica) serveScanChangedUsers(request *wire.Decoder, reply []byte) ([]byte, error) {
	scan, err := storageapi.DecodeChangedUserScan(request)
	if err != nil {
		return nil, err
	}
	page, err := r.partition.ScanChangedUsers(&scan)
	if err != nil {
		return nil, err
	}
	return page.Append(wire.AppendUvarint(reply, r.partition.GetAppliedIndex())), nil
}
