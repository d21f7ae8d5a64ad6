package migration

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
)

func TestRefusedUsersDoNotStopARun(t *testing.T) {
	for _, refusal := range []error{errEarlierRelease, &client.Error{Code: adminapi.CodeMigrationRefused}} {
		m := &migration{
			config: Config{ReportProblem: func(string, error) {}, ReportProgress: func(Result) {}},
			stop:   func(err error) { t.Errorf("the run stopped: %v", err) },
		}
		for index := range maxConsecutiveFailureCount {
			m.recordOutcome(t.Context(), sourceUser{id: fmt.Sprint(index)}, "", refusal)
		}
	}
}

// newListingMigration returns a run whose source and cluster list one file, except below the prefixes that isDenied selects.
func newListingMigration(t *testing.T, isDenied func(bucket, prefix string) bool) *migration {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDenied(strings.Trim(r.URL.Path, "/"), r.URL.Query().Get("prefix")) {
			w.WriteHeader(http.StatusForbidden)
		}
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>note</Key></Contents></ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	endpoint := &service{
		endpoints: []url.URL{{Scheme: "http", Host: server.Listener.Addr().String()}}, signer: sigv4.NewSigner("id", "secret", "region"), client: server.Client(),
	}
	return &migration{source: location{service: endpoint, bucket: "source"}, target: endpoint}
}

func TestOnlyAnOutageStopsARun(t *testing.T) {
	for _, test := range []struct {
		deniedBucket string
		userCount    int
		isStopped    bool
	}{{"", 1, false}, {"", maxConsecutiveFailureCount - 1, false}, {"", maxConsecutiveFailureCount, true}, {"source", 1, true}, {"0", 1, true}} {
		m, isStopped := newListingMigration(t, func(bucket, _ string) bool { return bucket == test.deniedBucket }), false
		m.stop = func(error) { isStopped = true }
		for index := range 3 * maxConsecutiveFailureCount {
			m.recordFailure(t.Context(), sourceUser{id: fmt.Sprint(index % test.userCount)}, errors.New("denied"))
		}
		if isStopped != test.isStopped {
			t.Errorf("%+v: isStopped = %t", test, isStopped)
		}
	}
}

func TestUnreadablePrefixDoesNotStopASelectedSync(t *testing.T) {
	m := newListingMigration(t, func(_, prefix string) bool { return strings.HasPrefix(prefix, "denied") })
	m.config.SelectedUserIDs = []string{"a", "b"}
	if err := m.checkSourceHasFile(t.Context(), []sourceUser{{prefix: "denied/"}, {prefix: "halina/"}}); err != nil {
		t.Errorf("error beside a user with a file = %v, expected none", err)
	}
	if err := m.checkSourceHasFile(t.Context(), []sourceUser{{prefix: "denied/"}, {prefix: "denied-too/"}}); !hasStatus(err, http.StatusForbidden) {
		t.Errorf("error without any readable user = %v, expected the denial", err)
	}
}
