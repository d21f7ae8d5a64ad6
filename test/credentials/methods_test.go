package credentials

import (
	"maps"
	"slices"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/mirrorapi"
	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/tracing"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

// methodGroup is one item of the list of RPCs in the package comment of transport.
type methodGroup struct {
	name string
	// server is the role that serves methods, and callers are the roles that may call them.
	server, callers wire.Role
	methods         []wire.Method
}

// The methods whose constants are not exported.
const (
	_ = wire.NodeMethodBase + iota
	methodListKeyNodes
	methodGetAuthorities
	methodCountRevokedKeys
)

const (
	methodRaftMessage = wire.RaftMethodBase + iota
	methodRaftPing
	methodRaftPong
	methodOfferSnapshot
	methodSnapshotChunk
	methodConfirmationQuery
	methodConfirmationAnswer
	methodRelayedConfirmation
	methodFetchEntries
)

const (
	methodProbe = keyapi.PeerMethodBase + iota
	methodGetShare
	methodReport
	methodJoin
	methodConfirmTerm
	_
	methodRecordDestruction
	methodGetReachability
	methodMarkSealStore
	methodGetVerifiedMark
)

const (
	methodRunBackupTask       = wire.BackupMethodBase
	methodReadReturned        = wire.BackupMethodBase + 1
	methodCopyPart            = wire.BackupMethodBase + 2
	methodRecordDeletions     = wire.BackupMethodBase + 3
	methodReadReturnedRecords = wire.BackupMethodBase + 4
)

var (
	// oneWayMethods send no reply to a caller that they admit.
	oneWayMethods = append([]wire.Method{storageapi.MethodRelayConfirmation}, raftMessages...)
	raftMessages  = []wire.Method{
		methodRaftMessage, methodRaftPing, methodRaftPong, methodConfirmationQuery, methodConfirmationAnswer, methodRelayedConfirmation,
	}
	raftMethods = append([]wire.Method{methodOfferSnapshot, methodSnapshotChunk, methodFetchEntries}, raftMessages...)
)

// methodGroups lists every RPC.
var methodGroups = []methodGroup{
	{"discovery and enrollment", wire.RoleKey, wire.AnyCaller, []wire.Method{
		methodListKeyNodes, methodGetAuthorities, methodCountRevokedKeys, keyapi.MethodEnroll,
	}},
	{"joining the key service", wire.RoleKey, wire.RoleKey | wire.RoleCandidate, []wire.Method{
		methodProbe, methodReport, methodJoin, methodRecordDestruction,
	}},
	{"Raft of key nodes", wire.RoleKey, wire.RoleKey, raftMethods},
	{"shares, removals, approvals and backup tags", wire.RoleKey, wire.RoleKey, []wire.Method{
		methodGetShare, methodConfirmTerm, keyapi.MethodRemoveNodes, keyapi.MethodApproveAdminKey, keyapi.MethodListHeld, keyapi.MethodComputeTag,
		keyapi.MethodSaveControllerState, keyapi.MethodGetControllerState, keyapi.MethodCheckAccessKey, methodGetReachability,
		methodMarkSealStore, methodGetVerifiedMark,
	}},
	{"user keys and leases", wire.RoleKey, wire.RoleGateway, []wire.Method{
		keyapi.MethodLookupKeys, keyapi.MethodLookupKeysUnderLease, keyapi.MethodRenewLease, keyapi.MethodReleaseLease,
	}},
	{"users, erasures, receipts and events", wire.RoleKey, wire.RoleGateway, slices.AppendSeq([]wire.Method{
		keyapi.MethodCreateUsers, keyapi.MethodFindUserIDs, keyapi.MethodSubmitErasures,
		keyapi.MethodCancelErasures, keyapi.MethodGetErasureStates, keyapi.MethodGetCompressedErasures, keyapi.MethodChangeHolds,
		keyapi.MethodGetSchedules, keyapi.MethodListSchedules, keyapi.MethodUpdateErasurePolicy, keyapi.MethodGetSalts, keyapi.MethodAbortClosure,
		keyapi.MethodListCheckpoints, keyapi.MethodReadLog, keyapi.MethodGetPublication, keyapi.MethodListEvents, keyapi.MethodFindOutcome, keyapi.MethodCommitOutcome,
		keyapi.MethodOpenExchange, keyapi.MethodRaiseRuleGeneration,
	}, maps.Values(keyapi.SealedMethods))},
	{"access keys and tokens", wire.RoleKey, wire.RoleGateway, []wire.Method{
		keyapi.MethodCreateAccessKey, keyapi.MethodListAccessKeys, keyapi.MethodRevokeAccessKey, keyapi.MethodCreateToken,
		keyapi.MethodListTokens, keyapi.MethodRevokeToken, keyapi.MethodRetireLegacyTokens, keyapi.MethodRotateAuthority, keyapi.MethodConfirmAccessKeys,
	}},
	{"administration", wire.RoleKey, wire.RoleGateway, []wire.Method{
		keyapi.MethodConfirmNode, placement.MethodGetStatus, placement.MethodGetNode, placement.MethodDrainNode, placement.MethodRemoveNode,
		placement.MethodCheckSafeToStop, placement.MethodUpdatePolicy, placement.MethodSubmitBackupJob, placement.MethodGetBackupJob,
		placement.MethodSelectBackup, placement.MethodListRestorePoints,
		placement.MethodListBackups, placement.MethodCancelBackupJob, placement.MethodLocateBackup, placement.MethodSetBackupRepository,
		placement.MethodListPartitions, placement.MethodSplitPartition, placement.MethodRecoverPartitions, placement.MethodSwapBucketDefaults,
		placement.MethodSetPreferredZone, placement.MethodListReturned, placement.MethodReadReturnedRecords, placement.MethodDiscardReturned, placement.MethodListBackupRecords,
		placement.MethodAdoptReplicas, placement.MethodSetMaintenance, placement.MethodDrainDisk, placement.MethodCommitRefusal,
	}},
	{"user states and new events", wire.RoleKey, wire.RoleKey | wire.RoleGateway, []wire.Method{
		keyapi.MethodCheckUsers, keyapi.MethodListUsers, keyapi.MethodRecordEvent,
	}},
	{"placement, status and erased storage IDs", wire.RoleKey, wire.AllRoles, []wire.Method{
		placement.MethodAdmitNode, placement.MethodFetchUpdate, blobapi.MethodFetchVolumes, keyapi.MethodGetStatus, keyapi.MethodGetTrust,
		keyapi.MethodListErased, keyapi.MethodCheckErased, keyapi.MethodWaitUntilArchived,
	}},
	{"registration and heartbeats", wire.RoleKey, wire.RoleStorage, []wire.Method{
		placement.MethodRegisterStore, placement.MethodHeartbeat, placement.MethodCheckReleased, placement.MethodReportReplicas,
		placement.MethodAssessCopies, placement.MethodAssessStores,
		placement.MethodGetRepositoryAccess, blobapi.MethodRegisterDisk, blobapi.MethodHeartbeat,
	}},

	{"records", wire.RoleStorage, wire.AllRoles, []wire.Method{
		storageapi.MethodWrite, storageapi.MethodWriteDeletions, storageapi.MethodGet, storageapi.MethodScan, storageapi.MethodFindDamaged,
		storageapi.MethodRetainUploads, storageapi.MethodGetChunk, blobapi.MethodFindChunks,
	}},
	{"change feeds", wire.RoleStorage, wire.RoleGateway, []wire.Method{storageapi.MethodScanChanges, storageapi.MethodScanChangedUsers, storageapi.MethodGetUsage, storageapi.MethodWatchUser}},
	{"relayed reads", wire.RoleStorage, wire.RoleGateway, []wire.Method{storageapi.MethodGetWithToken, storageapi.MethodRelayConfirmation}},
	{"chunks in volumes", wire.RoleStorage, wire.RoleGateway | wire.RoleStorage, []wire.Method{blobapi.MethodWriteChunk, blobapi.MethodReadChunk}},
	{"Raft of partitions", wire.RoleStorage, wire.RoleStorage, raftMethods},
	{"repair", wire.RoleStorage, wire.RoleStorage, []wire.Method{
		storageapi.MethodFetchChunk, storageapi.MethodFetchRecord, blobapi.MethodCopyChunk, blobapi.MethodDeleteUploads, blobapi.MethodAdoptUpload,
		methodReadReturned, methodCopyPart, blobapi.MethodListDifferencesPage, blobapi.MethodListExtents,
		methodRecordDeletions, storageapi.MethodListLostValues, storageapi.MethodSupplyLostValue,
	}},
	{"health probes of key nodes", wire.RoleKey, wire.AllRoles, []wire.Method{transport.MethodProbe}},
	{"health probes of storage nodes", wire.RoleStorage, wire.AllRoles, []wire.Method{transport.MethodProbe}},
	{"health probes of gateways", wire.RoleGateway, wire.AllRoles, []wire.Method{transport.MethodProbe}},
	{"generation of the defaults", wire.RoleStorage, wire.RoleGateway, []wire.Method{storageapi.MethodFetchDefaultsGeneration}},
	{"check of an observed entry", wire.RoleStorage, wire.RoleGateway, []wire.Method{storageapi.MethodCheckObservedEntry}},
	{"observed splits", wire.RoleStorage, wire.RoleGateway | wire.RoleKey, []wire.Method{storageapi.MethodListSplitEntries}},
	{"observed entries of key nodes", wire.RoleKey, wire.RoleStorage, []wire.Method{storageapi.MethodListObservedEntries}},
	{"missing fences and holds", wire.RoleKey, wire.RoleStorage, []wire.Method{keyapi.MethodListUserStates}},
	{"list of gateways", wire.RoleKey, wire.RoleStorage | wire.RoleGateway, []wire.Method{placement.MethodListGateways}},
	{"unfinished changes of rules", wire.RoleKey, wire.RoleGateway, []wire.Method{placement.MethodClaimRuleChanges}},
	{"links to blob nodes", wire.RoleGateway, wire.RoleKey, []wire.Method{blobapi.MethodListUnreachableNodes}},
	{"traces", wire.RoleGateway, wire.RoleGateway, []wire.Method{tracing.MethodListTraces, tracing.MethodSummarizeSeconds, tracing.MethodComputeTop}},
	{"observed entries", wire.RoleGateway, wire.RoleStorage, []wire.Method{storageapi.MethodListObservedEntries}},
	{"uploads in a volume", wire.RoleStorage, wire.RoleKey | wire.RoleStorage, []wire.Method{blobapi.MethodListUploads}},
	{"writing the key archive's mirror", wire.RoleStorage, wire.RoleKey, []wire.Method{mirrorapi.MethodPut, mirrorapi.MethodDelete}},
	{"reading that mirror, with a member's proof", wire.RoleStorage, wire.AnyCaller, []wire.Method{mirrorapi.MethodGet, mirrorapi.MethodList}},
	{"controller tasks", wire.RoleStorage, wire.RoleKey, []wire.Method{
		storageapi.MethodListReferencedVolumes,
		storageapi.MethodListFences, storageapi.MethodFindUnknownUploads, placement.MethodDescribeReplicas, placement.MethodChooseSplitKey, methodRunBackupTask,
		methodReadReturnedRecords, placement.MethodDiscardReplicas, placement.MethodProbeReplicas, blobapi.MethodProbeDisks, placement.MethodDialNode, placement.MethodListStoppedReplicas,
	}},
}
