package keyapi

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// AccessKeyInfo describes a valid access key. Key.Secret is empty.
type AccessKeyInfo struct {
	Key       wire.AccessKey `json:"key"`
	CreatedAt time.Time      `json:"created_at"`
	// ErasuresToday is the quota used since midnight UTC.
	ErasuresToday uint64 `json:"erasures_today"`
}
