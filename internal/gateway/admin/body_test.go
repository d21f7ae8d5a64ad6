package admin

import (
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

// routeBody describes the body of a route that is no GET.
type routeBody struct {
	// value has the type that the handler decodes.
	value any
	// ungatedMembers work at wire.MinClusterVersion: the nodes of its release know them, or only the gateway reads them, or
	// an older node that ignores them runs no weaker request. Any other member needs a version in routeRules.
	ungatedMembers string
}

type policyBody struct {
	RepairDelaySeconds      int64 `json:"repair_delay_seconds"`
	BackupIntervalSeconds   int64 `json:"backup_interval_seconds"`
	ContinuousBackupSeconds int64 `json:"continuous_backup_seconds"`
}

type defaultsBody struct {
	CORSRules, Rules []struct{}
	Quota            adminapi.Quota
}

var routeBodies = map[string]routeBody{
	"POST users":                 {adminapi.UsersRequest{}, "users"},
	"POST user-states":           {adminapi.UsersRequest{}, "users"},
	"POST schedules":             {adminapi.UsersRequest{}, "users"},
	"POST receipt-log/salts":     {adminapi.UsersRequest{}, "users"},
	"POST receipts":              {adminapi.ReceiptsRequest{}, "users states_only"},
	"POST erasures":              {adminapi.ErasuresRequest{}, "users not_before suspend reference"},
	"POST erasure-cancellations": {adminapi.CancellationsRequest{}, "users access_key cursor reference"},
	"POST erasure-policy":        {adminapi.ErasurePolicyRequest{}, "minimum_erasure_delay_seconds"},
	"POST holds":                 {adminapi.HoldsRequest{}, "users all"},
	"POST hold-releases":         {adminapi.HoldsRequest{}, "users all"},

	"POST access-keys":          {adminapi.CreateAccessKeyRequest{}, "description permissions daily_erasure_quota"},
	"POST tokens":               {adminapi.CreateTokenRequest{}, "role description lifetime_seconds max_uses"},
	"DELETE access-keys/{id}":   {value: struct{}{}},
	"DELETE tokens/{id}":        {value: struct{}{}},
	"POST tokens/retire-legacy": {value: struct{}{}},
	"POST authority/rotate":     {value: struct{}{}},

	"POST nodes/confirm":      {adminapi.ConfirmRequest{}, "node destroyed"},
	"POST nodes/drain":        {adminapi.DrainRequest{}, "node cancel"},
	"POST nodes/remove":       {adminapi.RemoveRequest{}, "node force unlisted running"},
	"POST nodes/safe-to-stop": {adminapi.SafeToStopRequest{}, "nodes check_only"},
	"POST nodes/maintenance":  {value: adminapi.MaintenanceRequest{}},
	"POST disks/drain":        {value: adminapi.DiskDrainRequest{}},
	"POST policy":             {policyBody{}, "repair_delay_seconds backup_interval_seconds"},
	"POST preferred-zone":     {adminapi.PreferredZoneRequest{}, "preferred_zone"},

	"POST partitions/split":            {adminapi.SplitRequest{}, "id generation"},
	"POST partitions/recover":          {adminapi.RecoveryRequest{}, "survivors"},
	"POST partitions/adopt":            {adminapi.AdoptionRequest{}, "nodes"},
	"POST partitions/returned/discard": {adminapi.DiscardReturnedRequest{}, "ids comparison_job_id force missing"},
	"POST partitions/returned/owners":  {adminapi.OwnerLookup{}, "storage_ids cursor"},

	"POST backup-jobs": {adminapi.BackupRequest{},
		"request_id operation backup_id dry_run full rolling all user users prefix ranges from_returned overwrite discard_minority lost_only keep_last"},
	"POST backup-cancellations": {adminapi.BackupCancellation{}, "job_id"},
	"POST backup-repository":    {adminapi.BackupRepositoryRequest{}, "location"},
	"POST backup-drills":        {adminapi.DrillRequest{}, "backup_id first_partition max_partitions"},
	"POST damage-checks":        {adminapi.DamageCheckRequest{}, "users cursor"},
	"POST damage-deletions":     {adminapi.DamageDeletion{}, "user object_id record_count"},

	"POST bucket-defaults":   {defaultsBody{}, "CORSRules Rules"},
	"POST quotas/{user}":     {value: adminapi.Quota{}},
	"POST migrations/{user}": {adminapi.MigrationRequest{}, "origin resume assume_unused run previous_run"},
}

// reasonByEmptyMember says why an empty value of a member widens no request and drops no safeguard.
var reasonByEmptyMember = map[string]string{
	"POST access-keys description":                 "it is only shown",
	"POST tokens description":                      "it is only shown",
	"POST erasures reference":                      "the request then has no reference",
	"POST erasure-cancellations reference":         "it is only logged",
	"POST erasure-cancellations request_reference": "it selects the requests without a reference",
	"POST erasure-cancellations cursor":            "it selects the first page",
	"POST damage-checks cursor":                    "it selects the first page",
	"POST partitions/returned/owners cursor":       "it selects the first page",
	"POST partitions/returned/owners storage_ids":  "it selects nothing",
	"POST partitions/returned/discard ids":         "it selects nothing",
	"POST nodes/safe-to-stop nodes":                "it selects nothing",
	"POST partitions/recover survivors":            "it asks for the plan",
	"POST partitions/adopt nodes":                  "it asks for the plan",
	"POST preferred-zone preferred_zone":           "it removes the preference",
	"POST backup-repository storage_class":         "it selects the bucket's default",
	"POST bucket-defaults CORSRules":               "the document replaces all defaults",
	"POST bucket-defaults Rules":                   "the document replaces all defaults",
	"POST bucket-defaults Quota":                   "the document replaces all defaults",
}

func listMemberTypes(body any) map[string]reflect.Type {
	types := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(body)) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == "" {
			types[field.Name] = field.Type
		} else if name != "-" {
			types[name] = field.Type
		}
	}
	return types
}

// getAdmissionStatus returns the status with which the rules refuse body, or 200.
func getAdmissionStatus(routeName, body string, version wire.ClusterVersion) int {
	rule := routeRules[routeName]
	if err := rule.admitRequest(&model.AdminRequest{Body: []byte(body)}, version); err != nil {
		return model.ClassifyError(err).Status
	}
	return http.StatusOK
}

func TestEveryRouteWithABodyIsListed(t *testing.T) {
	var names []string
	for _, route := range ListRoutes(new(userdata.Store), nil) {
		name := route.Method + " " + route.Path
		if _, isListed := routeBodies[name]; !isListed && route.Method != http.MethodGet {
			t.Errorf("routeBodies lacks %s", name)
		}
		names = append(names, name)
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(routeRules)), slices.Collect(maps.Keys(routeBodies))) {
		if !slices.Contains(names, name) {
			t.Errorf("%s is listed, but is no route", name)
		}
	}
}

func TestNullEmptyRepeatedAndInvalidMembersAreRefused(t *testing.T) {
	for routeName, body := range routeBodies {
		members := listMemberTypes(body.value)
		if status := getAdmissionStatus(routeName, `{"dry_run": true}`, wire.MaxClusterVersion); len(members) == 0 && status != http.StatusBadRequest {
			t.Errorf("%s with a member: status = %d, expected 400", routeName, status)
		}
		for name, memberType := range members {
			_, mayBeEmpty := reasonByEmptyMember[routeName+" "+name]
			for value, isAllowed := range map[string]bool{
				`null`: mayBeEmpty && memberType.Kind() == reflect.Slice && routeName != "POST bucket-defaults",
				`""`:   mayBeEmpty, `[]`: mayBeEmpty, `{ }`: mayBeEmpty,
				`"0001-01-01T00:00:00Z"`: mayBeEmpty, `"0001-01-01T00:00:00+00:00"`: mayBeEmpty,
				`[null]`: false, "\"M\xfcller\"": false, `"\ud800"`: false,
				fmt.Sprintf(`1, %q: 1`, name): false, fmt.Sprintf(`1, %q: null`, strings.ToUpper(name)): false,
			} {
				document := fmt.Sprintf(`{%q: %s}`, name, value)
				if status := getAdmissionStatus(routeName, document, wire.MaxClusterVersion); (status == http.StatusBadRequest) == isAllowed {
					t.Errorf("%s %s: status = %d, expected a refusal: %t", routeName, document, status, !isAllowed)
				}
			}
		}
	}
}

func TestNullListOfTheGoClientIsAnEmptyOne(t *testing.T) {
	rule, request := routeRules["POST partitions/returned/discard"], model.AdminRequest{Body: []byte(`{"ids": null, "missing": true}`)}
	var body adminapi.DiscardReturnedRequest
	if err := rule.admitRequest(&request, wire.MaxClusterVersion); err != nil {
		t.Fatal(err)
	} else if err := request.DecodeJSON(&body); err != nil || !body.Missing {
		t.Errorf("body = %+v with error %v, expected one with Missing", body, err)
	}
}

// An older node ignores an unknown member, so a new one without a version would silently change the request.
func TestEveryNewerMemberNeedsItsClusterVersion(t *testing.T) {
	for routeName, body := range routeBodies {
		for name := range listMemberTypes(body.value) {
			document, expected := fmt.Sprintf(`{%q: true}`, name), http.StatusServiceUnavailable
			if slices.Contains(strings.Fields(body.ungatedMembers), name) {
				expected = http.StatusOK
			} else if routeRules[routeName].gatesAsUnimplemented {
				expected = http.StatusNotImplemented
			}
			if status := getAdmissionStatus(routeName, document, wire.MinClusterVersion); status != expected {
				t.Errorf("%s %s at version %d: status = %d, expected %d", routeName, document, wire.MinClusterVersion, status, expected)
			}
			if status := getAdmissionStatus(routeName, document, wire.MaxClusterVersion); status != http.StatusOK {
				t.Errorf("%s %s at the newest version: status = %d, expected 200", routeName, document, status)
			}
		}
	}
}
