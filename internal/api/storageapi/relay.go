package storageapi

import "github.com/harbornote/shredstore/internal/api/wire"

// These methods let a follower confirm a read without a query from its leader. They need wire.ClusterVersion5.
const (
	// MethodGetWithToken is MethodGet with a token of 8 bytes after the partition. The gateway draws the
	// token at random after all the reads have begun.
	MethodGetWithToken = wire.AgentMethodBase + 152 + iota
	// MethodRelayConfirmation is a message to a follower, with the partition and the same token. It has no reply.
	MethodRelayConfirmation
)
