package backup

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

// waitForSample waits until some node exports the line sample.
func waitForSample(t *testing.T, cluster *harness.Cluster, sample string) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	harness.WaitUntil(t, "a node exports "+sample, func() error {
		for _, node := range cluster.ListNodes(wire.AllRoles) {
			response, err := client.Get(node.MetricsURL + "/metrics")
			harness.RequireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			harness.RequireNoError(t, err)
			if harness.RequireNoError(t, response.Body.Close()); strings.Contains(string(body), "\n"+sample+"\n") {
				return nil
			}
		}
		return fmt.Errorf("no node exports %s", sample)
	})
}

func TestMetricsReportDamagedBackupAndFailedPrune(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 2)
	backup := d.createBackup()
	waitForSample(t, d.Cluster, "shredstore_backup_damaged 0")
	waitForSample(t, d.Cluster, `shredstore_backup_job_failed{operation="prune"} 0`)
	manifestPaths := d.listFiles("backups/*")
	harness.RequireNoError(t, harness.FlipBit(manifestPaths[0], 100))
	d.expectFailure(backup.ID, "verify", backup.ID)
	waitForSample(t, d.Cluster, "shredstore_backup_damaged 1")
	harness.RequireNoError(t, harness.FlipBit(manifestPaths[1], 100))
	d.expectFailure(backup.ID, "prune")
	waitForSample(t, d.Cluster, `shredstore_backup_job_failed{operation="prune"} 1`)
}

func TestGatewayExportsCertificateExpiry(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1, HTTPS: true})
	encoded, err := os.ReadFile(cluster.CertificateFile())
	harness.RequireNoError(t, err)
	block, _ := pem.Decode(encoded)
	certificate, err := x509.ParseCertificate(block.Bytes)
	harness.RequireNoError(t, err)
	waitForSample(t, cluster, fmt.Sprintf("shredstore_s3_certificate_expiry_timestamp_seconds %g", float64(certificate.NotAfter.Unix())))
}

func TestStatusNoticesThatTheLastBackupIsGone(t *testing.T) {
	t.Parallel()
	d := startDataset(t, "", 2)
	d.createBackup()
	waitForStatus := func(expected string) {
		harness.WaitUntil(t, "the backup error is "+expected, func() error {
			status, err := d.Client.GetStatus(t.Context())
			if actual := status.Backup.LastError; err == nil && (!strings.Contains(actual, expected) || (actual == "") != (expected == "")) {
				err = fmt.Errorf("the error is %q", actual)
			}
			return err
		})
	}
	harness.RequireNoError(t, os.RemoveAll(d.listFiles("backups")[0]))
	waitForStatus("lacks backup")
	waitForSample(t, d.Cluster, "shredstore_backup_damaged 1")
	d.createBackup()
	waitForStatus("")
	harness.RequireNoError(t, os.Rename(d.BackupRepository, d.BackupRepository+".unmounted"))
	waitForStatus("not mounted")
	if result := d.TryCLI("backup", "list"); !strings.Contains(result.Stderr, "not mounted") || strings.Contains(result.Stderr, "leader is unavailable") {
		t.Fatalf("backup list = %+v, expected only the cause", result)
	}
}
