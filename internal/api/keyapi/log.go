package keyapi

const (
	// MaxLogPageCount bounds the entries of a LogPage.
	MaxLogPageCount = 1 << 16
	// MaxCheckpointPageCount bounds the checkpoints of a CheckpointPage.
	MaxCheckpointPageCount = 4096
)

// ReadLogRequest is the payload of MethodReadLog.
type ReadLogRequest struct {
	Start uint64 `json:"start"`
	Count uint64 `json:"count"`
}

// LogPage is a part of the receipt log.
type LogPage struct {
	// Entries is the concatenation of encoded entries, receipt.EntryBytes each.
	Entries []byte `json:"entries"`
	LogSize uint64 `json:"log_size"`
}
