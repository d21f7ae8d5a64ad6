package storageclient

import (
	"errors"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
)

// recordFailedWait adds a wait that ended with err, and so without the leader's stages, to record.
func (r *route) recordFailedWait(record *stages.Record, err error) {
	if record == nil {
		return
	}
	record.SetPartition(r.partition, r.selectNode())
	if errors.Is(err, admission.ErrRefused) {
		record.EndStage(stages.Batch)
	} else {
		record.EndStage(stages.Retry)
	}
}
