package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestHoldExportListsAVersionThatExpiresBetweenTwoPages(t *testing.T) {
	var hasExpired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := client.HeldVersionsResponse{Versions: []client.HeldVersion{{ID: "03", Key: "live", IsLive: true}}}
		if r.URL.Query().Get("after") == "" {
			page = client.HeldVersionsResponse{Versions: []client.HeldVersion{{ID: "ff01", IsDamaged: true}}, After: "00"}
			if hasExpired.Swap(true) {
				page.Versions = append(page.Versions, client.HeldVersion{ID: "ff02", Key: "expired"})
			}
		}
		_ = json.NewEncoder(w).Encode(page)
	}))
	t.Cleanup(server.Close)
	cluster := testutil.RequireValue(client.New(client.Config{Endpoints: []string{server.URL}, AccessKeyID: "id", SecretAccessKey: "secret"}))
	t.Cleanup(cluster.Close)
	var actual []string
	for _, version := range testutil.RequireValue((&heldExporter{cluster: cluster, userID: "halina"}).listDistinctVersions(t.Context())) {
		actual = append(actual, version.ID)
	}
	if expected := []string{"ff01", "ff02", "03"}; !slices.Equal(actual, expected) {
		t.Errorf("versions = %v, expected %v", actual, expected)
	}
}
