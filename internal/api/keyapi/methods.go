// Package keyapi defines the messages and domain types of the key service, which
// both the service and its client use.
package keyapi

import (
	"github.com/harbornote/shredstore/internal/api/wire"
)

// The RPCs that the key service offers to other roles.
const (
	MethodLookupKeys = wire.KeyMethodBase + iota
	MethodCreateUsers
	MethodCheckUsers
	MethodListUsers
	_ // Release 0.3.0 called this method.
	_ // Release 0.1.0 fetched uncompressed receipts with this number.
	MethodListErased
	MethodCheckErased
	MethodRenewLease
	MethodReleaseLease
	MethodCreateAccessKey
	MethodListAccessKeys
	MethodRevokeAccessKey
	MethodGetTrust
	MethodGetSalts
	MethodListCheckpoints
	MethodReadLog
	MethodGetStatus
	MethodWaitUntilArchived
	// MethodLookupKeysUnderLease is MethodLookupKeys without ReadIndex. Only its
	// answer UserUnknown can be stale.
	MethodLookupKeysUnderLease
	MethodGetErasureStates
	// MethodGetCompressedErasures is MethodGetErasureStates with the receipts, and a reply from CompressReply.
	MethodGetCompressedErasures
	MethodConfirmNode
	MethodComputeTag
	MethodSubmitErasures
	MethodCancelErasures
	MethodChangeHolds
	MethodGetSchedules
	MethodListSchedules
	MethodListHeld
	MethodUpdateErasurePolicy
	MethodRecordEvent
	MethodListEvents
	MethodGetPublication
	// The methods below need wire.ClusterVersion4.
	MethodAbortClosure
	MethodFindOutcome
	MethodCommitOutcome
	// MethodConfirmAccessKeys needs wire.ClusterVersion5.
	MethodConfirmAccessKeys
	// MethodFindUserIDs needs wire.ClusterVersion5.
	MethodFindUserIDs
	// MethodListUserStates needs wire.ClusterVersion6.
	MethodListUserStates
	// MethodRaiseRuleGeneration needs wire.ClusterVersion6.
	MethodRaiseRuleGeneration

	// PeerMethodBase is the first method number of RPCs between key nodes.
	PeerMethodBase = wire.KeyMethodBase + 128
)
