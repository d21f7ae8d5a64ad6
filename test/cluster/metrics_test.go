package cluster

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

var metricNamePattern = regexp.MustCompile(`shredstore_[a-z0-9_]+`)

func listExportedMetrics(t *testing.T, cluster *harness.Cluster) map[string]bool {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	exported := map[string]bool{}
	for _, node := range cluster.ListNodes(wire.AllRoles) {
		response, err := client.Get(node.MetricsURL + "/metrics")
		harness.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, response.Body.Close())
		for _, name := range metricNamePattern.FindAllString(string(body), -1) {
			exported[name] = true
		}
	}
	return exported
}

func TestAlertsAndDashboardUseExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	cluster.RunCLI("backup", "create") // The recovery point exists only once the continuous backup has started.
	cluster.RunCLI("policy", "--continuous-backup", "1s")
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../deploy/grafana/dashboard.json"} {
		content, err := os.ReadFile(path)
		harness.RequireNoError(t, err)
		harness.WaitUntil(t, "the metrics of "+path+" are exported", func() error {
			exported := listExportedMetrics(t, cluster)
			for _, name := range metricNamePattern.FindAllString(string(content), -1) {
				if !exported[name] {
					return fmt.Errorf("no node exports %s", name)
				}
			}
			return nil
		})
	}
}
