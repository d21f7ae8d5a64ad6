package keywipe_test

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/admin"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// routeCall is a request of an admin route. USER stands for the user, MARKER for a new marker, PREFIX for that of the
// object names, and VERSION and BACKUP for the IDs of a held version and a backup.
type routeCall struct{ route, target, body string }

// routeCalls sends or reads the text of a user, in this order.
var routeCalls = []routeCall{
	{"POST holds", "holds", `{"users": ["USER"], "reference": "MARKER"}`},
	{"POST holds", "holds", `{"users": ["USER"], "reference": "MARKER\u0021"}`},
	{"POST erasures", "erasures", `{"users": ["USER"], "not_before": "TOMORROW", "reference": "MARKER"}`},
	{"POST erasure-cancellations", "erasure-cancellations", `{"users": ["USER"], "request_reference": "MARKER", "reference": "MARKER"}`},
	{"POST schedules", "schedules", `{"users": ["USER"]}`},
	{"GET schedules", "schedules", ""},
	{"GET holds", "holds", ""},
	{"GET held-versions/{user}", "held-versions/USER?live=true", ""},
	{"GET held-versions/{user}/{id}", "held-versions/USER/VERSION", ""},
	{"POST backup-jobs", "backup-jobs", `{"request_id": "1", "operation": "restore", "backup_id": "latest", "user": "USER", "prefix": "PREFIX", "dry_run": true}`},
	{"POST backup-drills", "backup-drills", `{"backup_id": "BACKUP", "first_partition": 0}`},
	{"POST damage-checks", "damage-checks", `{"users": ["USER"]}`},
	{"GET usage/{user}", "usage/USER", ""},
	{"POST hold-releases", "hold-releases", `{"users": ["USER"], "all": true, "reference": "MARKER"}`},
	{"GET events", "events", ""},
}

// routesWithoutCall neither send nor read a name, content or reference, except for the returned record. That needs a returned
// replica, and shares the code of the held versions.
const routesWithoutCall = `
	GET partitions/returned/records/{user},
	POST users, POST user-states, GET erasures/{user}, POST receipts, GET trust, POST erasure-policy, GET changed-users,
	POST access-keys, GET access-keys, DELETE access-keys/{id}, POST tokens, GET tokens, DELETE tokens/{id}, POST tokens/retire-legacy,
	GET authority, POST authority/rotate, GET receipt-log/entries, GET receipt-log/checkpoints, GET receipt-log/publication, POST receipt-log/salts,
	GET status, GET nodes/{id}, POST nodes/drain, POST disks/drain, POST nodes/maintenance, POST nodes/remove, POST nodes/safe-to-stop, POST nodes/confirm,
	GET partitions, GET partitions/returned, POST partitions/returned/discard, POST partitions/split, POST partitions/recover, POST partitions/adopt,
	GET partitions/returned/records, POST partitions/returned/owners, POST policy, POST preferred-zone, POST backup-repository,
	GET backups, GET backups/{id}, GET restore-points, GET backup-jobs/{id}, POST backup-cancellations, POST damage-deletions,
	GET bucket-defaults, POST bucket-defaults, POST quotas/{user}, POST migrations/{user}, GET traces, GET traces/summary, GET top,`

func TestEveryAdminRouteIsScannedOrHasNoUserText(t *testing.T) {
	listed := routesWithoutCall
	for _, call := range routeCalls {
		listed += call.route + ","
	}
	for _, route := range admin.ListRoutes(new(userdata.Store), nil) {
		if name := route.Method + " " + route.Path; !strings.Contains(listed, name+",") {
			t.Errorf("%s is neither in routeCalls nor in routesWithoutCall", name)
		}
	}
}

// addMarker returns a new marker, which the scan finds as text and in base64.
func (s secrets) addMarker(name string) string {
	marker := strings.ToLower(rand.Text())
	s[name] = append(s[name], []byte(marker))
	for offset := range 3 {
		s[name] = append(s[name], base64.StdEncoding.AppendEncode(nil, []byte(marker[offset:offset+24])))
	}
	return marker
}

// waitUntilCollected fails unless garbage collections zero every marker in nodes.
func (s secrets) waitUntilCollected(t *testing.T, nodes ...*harness.Node) {
	for _, node := range nodes {
		harness.WaitUntil(t, "garbage collections have zeroed the markers", func() error {
			response, err := http.Get(node.MetricsURL + "/debug/pprof/heap?gc=1")
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, response.Body.Close())
			return s.checkAbsent(t, node)
		})
	}
}

// rawJSON is a body that the client sends as it is.
type rawJSON string

func (r rawJSON) MarshalJSON() ([]byte, error) { return []byte(r), nil }

func sendRouteCall(t *testing.T, cluster *client.Client, route, target, body string) error {
	method, _, _ := strings.Cut(route, " ")
	parsed, err := url.Parse(target)
	harness.RequireNoError(t, err)
	request := client.Request{Method: method, Path: parsed.Path, Query: parsed.Query()}
	if body != "" {
		request.Body = rawJSON(body)
	}
	return cluster.Call(t.Context(), request, nil)
}

func TestAdminRoutesLeaveNoUserText(t *testing.T) {
	cluster, gateway, user := startGateway(t, false)
	ctx, markers := t.Context(), secrets{}
	prefix := markers.addMarker("object name")
	_, err := cluster.NewS3Client(0).PutObject(ctx, &s3.PutObjectInput{
		Bucket: &user.id, Key: new(prefix + "/photo"), Body: repeatMarker(markers.addMarker("content"), 200_000),
		Metadata: map[string]string{"title": markers.addMarker("metadata")}, Tagging: new("album=" + markers.addMarker("tag")),
	})
	backup, backupErr := cluster.Client.RunBackupJob(ctx, client.BackupRequest{Operation: client.BackupCreate}, nil)
	harness.RequireNoError(t, errors.Join(err, backupErr))
	for _, call := range routeCalls {
		if strings.Contains(call.target, "VERSION") {
			var page struct{ Versions []client.HeldVersion }
			request := client.Request{Method: http.MethodGet, Path: "held-versions/" + user.id, Query: url.Values{"live": {"true"}, "after": {"00"}}}
			harness.RequireNoError(t, cluster.Client.Call(ctx, request, &page))
			call.target = strings.Replace(call.target, "VERSION", page.Versions[0].ID, 1)
		}
		replacer := strings.NewReplacer(
			"USER", user.id, "PREFIX", prefix, "BACKUP", backup.ID, "MARKER", markers.addMarker("text of "+call.route),
			"TOMORROW", time.Now().Add(24*time.Hour).Format(time.RFC3339),
		)
		harness.RequireNoError(t, sendRouteCall(t, cluster.Client, call.route, replacer.Replace(call.target), replacer.Replace(call.body)))
		if call.body != "" {
			marker := markers.addMarker("refused text of " + call.route)
			refusedBody := fmt.Sprintf(`{"reference": %[1]q, "prefix": %[1]q, %[1]q: null}`, marker)
			if err := sendRouteCall(t, cluster.Client, call.route, call.target, refusedBody); !errors.Is(err, client.ErrInvalid) {
				t.Fatalf("%s: error = %v, expected ErrInvalid", call.route, err)
			}
		}
	}
	cluster.EraseUsers(user.id)
	markers.waitUntilCollected(t, append(cluster.ListNodes(wire.RoleKey), gateway)...)
}

func TestTemporaryCredentialsAndErrorMessagesLeaveNoNames(t *testing.T) {
	cluster, gateway, user := startGateway(t, false)
	ctx, permanent, markers := t.Context(), cluster.NewS3Client(0), secrets{}
	assumeRole := func(resources string) (issued struct {
		ID     string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		Secret string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token  string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}) {
		policy := `{"Statement": {"Effect": "Allow", "Action": "s3:PutObject", "Resource": [` + resources + `]}}`
		body := url.Values{"Action": {"AssumeRole"}, "RoleArn": {"device"}, "Policy": {policy}}.Encode()
		request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, gateway.S3URL+"/", strings.NewReader(body)))
		parent := testutil.RequireValue(permanent.Options().Credentials.Retrieve(ctx))
		sigv4.NewSigner(parent.AccessKeyID, parent.SecretAccessKey, client.DefaultRegion).SignHTTP(request, sigv4.HashPayload([]byte(body)), time.Now())
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		defer response.Body.Close()
		harness.RequireNoError(t, xml.NewDecoder(response.Body).Decode(&issued))
		return issued
	}
	key := markers.addMarker("first name of a policy")
	issued := assumeRole(fmt.Sprintf(`"arn:aws:s3:::%[1]s/%[2]s", "arn:aws:s3:::%[1]s/\"%[3]s"`, user.id, key, markers.addMarker("escaped name of a policy")))
	temporary := cluster.NewS3Client(0, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(issued.ID, issued.Secret, issued.Token)
	})
	harness.RequireNoError(t, temporary.Put(ctx, user.id, key, nil))

	refused := assumeRole(fmt.Sprintf(`"arn:aws:s3:::%s/*%s"`, user.id, markers.addMarker("name of a refused policy")))
	tag := types.Tag{Key: new(markers.addMarker("repeated tag key")), Value: new("1")}
	_, tagErr := permanent.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &user.id, Key: &key, Tagging: &types.Tagging{TagSet: []types.Tag{tag, tag}}})
	if refused.Token != "" || tagErr == nil {
		t.Fatalf("token = %q and error = %v, expected two refusals", refused.Token, tagErr)
	}
	cluster.EraseUsers(user.id)
	markers.waitUntilCollected(t, gateway)
}
