package admin

import (
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// routeRule lists how a route differs from the strictest treatment, which its zero value selects.
type routeRule struct {
	// emptyMembers may be "", because that selects nothing or has a documented meaning. emptyLists may be [], or
	// null as the Go client sends that. Any other empty member is refused, since it could widen the request.
	emptyMembers, emptyLists []string
	// hasAWSDocument means that the body has the JSON of the AWS CLI, whose values may be empty.
	hasAWSDocument bool
	// takesNoMembers is for a change that reads no body. A caller who adds a member such as dry_run must not get that change.
	takesNoMembers bool
	// acceptsNullBody takes a body of null for {}, as the Go client sends it to read the settings.
	acceptsNullBody bool
	// minVersion is the cluster version that the route needs. minVersionByMember has that of each member that
	// an older node would ignore or misread, so that it would run a weaker request.
	minVersion         wire.ClusterVersion
	minVersionByMember map[string]wire.ClusterVersion
	// gatesAsUnimplemented answers 501 below those versions, as release 0.6.0 does, in place of 503.
	gatesAsUnimplemented bool
	// changesPartition means that neither the key service nor the controller applies the change, so neither stores its outcome by itself.
	changesPartition bool
	// skipsWiping is for a busy route whose only user text is a reference in its body, which still gets protectUserText.
	skipsWiping bool
	// stallTimeout replaces cluster.AdminTimeout as the longest time without progress.
	stallTimeout time.Duration
}

// routeRules is indexed by method and path.
var routeRules = map[string]routeRule{
	"POST access-keys": {emptyMembers: []string{"description"}},
	"POST tokens":      {emptyMembers: []string{"description"}},

	"DELETE access-keys/{id}":   {takesNoMembers: true},
	"DELETE tokens/{id}":        {takesNoMembers: true},
	"POST tokens/retire-legacy": {takesNoMembers: true},
	"POST authority/rotate":     {takesNoMembers: true},

	"POST users":                  {skipsWiping: true},
	"POST user-states":            {skipsWiping: true},
	"POST receipts":               {skipsWiping: true},
	"GET erasures/{user}":         {skipsWiping: true},
	"GET changed-users":           {skipsWiping: true},
	"GET receipt-log/entries":     {skipsWiping: true},
	"GET receipt-log/checkpoints": {skipsWiping: true},
	"GET receipt-log/publication": {skipsWiping: true},
	"POST receipt-log/salts":      {skipsWiping: true},
	"POST erasures":               {emptyMembers: []string{"reference"}, skipsWiping: true},
	"POST erasure-cancellations": {
		emptyMembers:       []string{"reference", "request_reference", "cursor"},
		minVersionByMember: map[string]wire.ClusterVersion{"request_reference": wire.ClusterVersion5},
	},
	"POST holds":          {minVersionByMember: map[string]wire.ClusterVersion{"reference": wire.ClusterVersion5}},
	"POST hold-releases":  {minVersionByMember: map[string]wire.ClusterVersion{"reference": wire.ClusterVersion5}},
	"POST erasure-policy": {acceptsNullBody: true, minVersionByMember: map[string]wire.ClusterVersion{"gateway_lease_seconds": wire.ClusterVersion5}},

	"POST policy":             {acceptsNullBody: true, minVersionByMember: map[string]wire.ClusterVersion{"continuous_backup_seconds": wire.ClusterVersion5}},
	"POST preferred-zone":     {emptyMembers: []string{"preferred_zone"}},
	"POST nodes/maintenance":  {minVersion: wire.ClusterVersion5},
	"POST nodes/safe-to-stop": {emptyLists: []string{"nodes"}},
	"POST disks/drain":        {minVersion: wire.ClusterVersion5},
	"POST partitions/recover": {emptyLists: []string{"survivors"}},
	"POST partitions/adopt":   {emptyLists: []string{"nodes"}},

	"POST partitions/returned/discard": {emptyLists: []string{"ids"}},
	"POST partitions/returned/owners":  {emptyLists: []string{"storage_ids"}, emptyMembers: []string{"cursor"}},

	"POST backup-jobs": {minVersionByMember: map[string]wire.ClusterVersion{"rollback": wire.ClusterVersion5, "discarded_ids": wire.ClusterVersion5}},
	"POST backup-repository": {
		emptyMembers:       []string{"storage_class"},
		minVersionByMember: map[string]wire.ClusterVersion{"storage_class": wire.ClusterVersion5, "forgotten_location": wire.ClusterVersion5},
	},
	// A drill may read many files of a slow repository before its first record.
	"POST backup-drills":    {stallTimeout: 10 * time.Minute},
	"POST damage-deletions": {changesPartition: true},
	"POST damage-checks":    {emptyMembers: []string{"cursor"}},

	"POST bucket-defaults":   {hasAWSDocument: true, gatesAsUnimplemented: true, minVersionByMember: map[string]wire.ClusterVersion{"quota": wire.ClusterVersion5}},
	"POST quotas/{user}":     {minVersion: wire.ClusterVersion5, gatesAsUnimplemented: true, changesPartition: true},
	"POST migrations/{user}": {changesPartition: true},
}
