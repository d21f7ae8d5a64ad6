package partition

import (
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

func (r *replica) serveGetUsage(request *wire.Decoder, reply []byte) ([]byte, error) {
	var user wire.StorageID
	request.Fill(user[:])
	if err := request.Finish(); err != nil {
		return nil, err
	}
	r.recordRequests(&r.usage.readCount, 1, user)
	if err := r.checkScanIsComplete(&storageapi.Scan{User: user}); err != nil {
		return nil, err
	}
	result, err := r.partition.GetUsage(user)
	if err != nil {
		return nil, err
	}
	return result.Append(wire.AppendUvarint(reply, r.partition.GetAppliedIndex())), nil
}
