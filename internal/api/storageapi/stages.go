package storageapi

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReplyStagesBytes is the length of the suffix of a leader's reply: four durations, in microseconds of 32 bits each.
const ReplyStagesBytes = 16

// hasReplyStages reports whether reply starts with a CommittedEntry. Exactly those replies end with the stages, so
// only a gateway gets them, and only from wire.ClusterVersion5 on.
func hasReplyStages(reply []byte) bool { return len(reply) > 0 && reply[0] == committedEntryTag }

// AppendReplyStages completes a leader's reply.
func AppendReplyStages(reply []byte, measured stages.Storage) []byte {
	if !hasReplyStages(reply) {
		return reply
	}
	for _, duration := range [...]time.Duration{measured.Raft, measured.Sync, measured.Apply, measured.Read} {
		reply = binary.LittleEndian.AppendUint32(reply, uint32(min(max(duration.Microseconds(), 0), math.MaxUint32)))
	}
	return reply
}

// CutReplyStages reverses AppendReplyStages.
func CutReplyStages(reply []byte) ([]byte, stages.Storage, error) {
	if !hasReplyStages(reply) {
		return reply, stages.Storage{}, nil
	}
	start := len(reply) - ReplyStagesBytes
	if start <= 0 {
		return nil, stages.Storage{}, fmt.Errorf("a reply of %d bytes lacks its stages: %w", len(reply), wire.ErrUnavailable)
	}
	decode := func(index int) time.Duration {
		return time.Duration(binary.LittleEndian.Uint32(reply[start+4*index:])) * time.Microsecond
	}
	return reply[:start], stages.Storage{Raft: decode(0), Sync: decode(1), Apply: decode(2), Read: decode(3)}, nil
}
