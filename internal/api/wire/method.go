package wire

// Method identifies an RPC. A change to a method's payload that older nodes
// cannot decode takes a new number.
type Method uint16

// Each package numbers its methods upwards from its base, at most 256 of them.
const (
	NodeMethodBase Method = (iota + 1) << 8
	RaftMethodBase
	StorageMethodBase
	KeyMethodBase
	ControllerMethodBase
	BackupMethodBase
	AgentMethodBase
	BlobMethodBase
	MirrorMethodBase
)
