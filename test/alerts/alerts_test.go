// Package alerts tests the rules in deploy/prometheus with promtool.
package alerts

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/harbornote/shredstore/internal/sys/testutil"
)

const (
	rulesPath = "../../deploy/prometheus/alerts.yml"
	// sampleCount samples, one a minute, outlive the longest `for` of a rule.
	sampleCount    = 1500
	requestsSeries = `shredstore_s3_request_duration_seconds_count{instance="gateway-1",status="%d"}`
	bucketSeries   = `shredstore_s3_request_duration_seconds_bucket{operation="PutObject",le="%s"}`
)

// series maps a selector to its first value and its increase per sample, as "A+B". Earlier
// samples may precede that, as in "A+BxCOUNT C+D".
type series map[string]string

// healthySeries must fire no alert.
var healthySeries = series{
	`shredstore_erasure_requests_total{instance="key-1"}`:                        "0+15",
	`shredstore_erasure_requests_total{instance="restarted"}`:                    "0+0x1470 22065+15",
	`shredstore_erasure_requests_total{instance="cut-off"}`:                      "0+0",
	`shredstore_seal_store_healthy`:                                              "1+0",
	`shredstore_seal_store_repairs_total`:                                        "1+0",
	`shredstore_key_nodes_awaiting_confirmation`:                                 "0+0",
	`shredstore_key_unconfirmed_seal_stores`:                                     "0+0",
	`shredstore_key_abandoned_seal_stores`:                                       "0+0",
	`shredstore_backup_unpruned_repositories`:                                    "0+0",
	`shredstore_backup_omitted_objects`:                                          "0+0",
	`shredstore_key_oldest_pending_erasure_seconds`:                              "3600+0",
	`shredstore_key_root_share_margin`:                                           "1+0",
	`shredstore_key_root_open`:                                                   "1+0",
	`shredstore_key_archive_lag_seconds`:                                         "1+0",
	`shredstore_key_archive_missing_mirrors`:                                     "0+0",
	`shredstore_key_archive_recoverable`:                                         "1+0",
	`shredstore_seal_store_writes_total`:                                         "5000+0",
	`shredstore_partitions_with_missing_replicas`:                                "0+0",
	`shredstore_returned_replicas`:                                               "0+0",
	`shredstore_partitions_unavailable`:                                          "0+0",
	`shredstore_partitions_under_replicated`:                                     "0+0",
	`shredstore_volumes_unavailable`:                                             "0+0",
	`shredstore_volumes_under_replicated`:                                        "0+0",
	`shredstore_volumes_lost`:                                                    "2+0",
	`shredstore_volumes_incomplete`:                                              "0+0",
	`shredstore_blob_disk_up`:                                                    "1+0",
	`shredstore_blob_disk_available_bytes`:                                       "20+0",
	`shredstore_blob_disk_used_bytes`:                                            "80+0",
	`shredstore_storage_damaged_records`:                                         "0+0",
	`shredstore_cluster_node_disk_bytes`:                                         "100+0",
	`shredstore_cluster_node_disk_free_bytes`:                                    "20+0",
	`shredstore_key_majority_in_one_domain{domain="zone"}`:                       "0+0",
	`shredstore_volumes_with_majority_in_one_domain{domain="zone"}`:              "0+0",
	`shredstore_partitions_with_majority_in_one_domain{domain="zone"}`:           "0+0",
	`shredstore_cluster_node_slow`:                                               "0+0",
	`shredstore_cluster_node_up`:                                                 "1+0",
	`shredstore_cluster_node_up{node="key-1",zone="a"}`:                          "1+0",
	`shredstore_cluster_node_up{node="rebooting",zone="b"}`:                      "0+0",
	`shredstore_cluster_node_in_maintenance{node="rebooting"}`:                   "1+0",
	fmt.Sprintf(bucketSeries, "0.25"):                                            "0+995",
	fmt.Sprintf(bucketSeries, "+Inf"):                                            "0+1000",
	`shredstore_backup_age_seconds`:                                              "0+60",
	`shredstore_backup_damaged`:                                                  "0+0",
	`shredstore_backup_job_failed{operation="prune"}`:                            "0+0",
	`shredstore_certificate_expiry_timestamp_seconds`:                            "2600000+0",
	`shredstore_s3_certificate_expiry_timestamp_seconds{instance="gateway-1"}`:   "1400000+0",
	`shredstore_s3_certificate_expiry_timestamp_seconds{instance="without-tls"}`: "0+0",
	fmt.Sprintf(requestsSeries, 200):                                             "0+1000",
	fmt.Sprintf(requestsSeries, 501):                                             "0+500",
	fmt.Sprintf(requestsSeries, 503):                                             "0+5",
}

// faultsByAlert holds, for each alert, the changes to healthySeries that fire it alone.
var faultsByAlert = map[string]series{
	"ShredstoreErasureRateUnusual":           {`shredstore_erasure_requests_total{instance="key-1"}`: "0+15x1470 22050+1000"},
	"ShredstoreSealStoreUnhealthy":           {`shredstore_seal_store_healthy`: "0+0"},
	"ShredstoreSealStoreRepaired":            {`shredstore_seal_store_repairs_total`: "1+0x1470 2+0"},
	"ShredstoreKeyNodeAwaitsConfirmation":    {`shredstore_key_nodes_awaiting_confirmation`: "1+0"},
	"ShredstoreSealStoreUnconfirmed":         {`shredstore_key_unconfirmed_seal_stores`: "1+0"},
	"ShredstoreSealStoreAbandoned":           {`shredstore_key_abandoned_seal_stores`: "1+0"},
	"ShredstoreRecoveryPointOld":             {`shredstore_backup_recovery_point_age_seconds`: "61+0"},
	"ShredstoreBackupOmitsObjects":           {`shredstore_backup_omitted_objects`: "1+0"},
	"ShredstoreFormerRepositoryUnpruned":     {`shredstore_backup_unpruned_repositories`: "1+0"},
	"ShredstoreSweepsSuspended":              {`shredstore_partitions_with_missing_replicas`: "1+0"},
	"ShredstoreVolumesUnavailable":           {`shredstore_volumes_unavailable`: "1+0"},
	"ShredstoreVolumesUnderReplicated":       {`shredstore_volumes_under_replicated`: "1+0"},
	"ShredstoreVolumesLost":                  {`shredstore_volumes_incomplete`: "0+0x1470 1+0"},
	"ShredstoreBlobDiskDown":                 {`shredstore_blob_disk_up`: "0+0"},
	"ShredstoreBlobSpaceLow":                 {`shredstore_blob_disk_available_bytes`: "10+0"},
	"ShredstoreErasurePending":               {`shredstore_key_oldest_pending_erasure_seconds`: "10000+60"},
	"ShredstoreRootShareMarginLow":           {`shredstore_key_root_share_margin`: "0+0"},
	"ShredstoreKeyServiceUnavailable":        {`shredstore_key_root_open`: "0+0"},
	"ShredstoreKeyArchiveLagging":            {`shredstore_key_archive_lag_seconds`: "0+60"},
	"ShredstoreKeyArchiveMirrorMissing":      {`shredstore_key_archive_missing_mirrors`: "1+0"},
	"ShredstoreKeyArchiveUnrecoverable":      {`shredstore_key_archive_recoverable`: "0+0"},
	"ShredstoreTPMWear":                      {`shredstore_seal_store_writes_total`: "99000+20"},
	"ShredstorePartitionsUnavailable":        {`shredstore_partitions_unavailable`: "1+0"},
	"ShredstorePartitionsUnderReplicated":    {`shredstore_partitions_under_replicated`: "1+0"},
	"ShredstoreRecordsDamaged":               {`shredstore_storage_damaged_records`: "1+0"},
	"ShredstoreDiskSpaceLow":                 {`shredstore_cluster_node_disk_free_bytes`: "10+0"},
	"ShredstoreBackupOld":                    {`shredstore_backup_age_seconds`: "129600+60"},
	"ShredstoreBackupFailed":                 {`shredstore_backup_job_failed{operation="prune"}`: "1+0"},
	"ShredstoreBackupDamaged":                {`shredstore_backup_damaged`: "1+0"},
	"ShredstoreServerErrorRateHigh":          {fmt.Sprintf(requestsSeries, 503): "0+50"},
	"ShredstoreKeyMajorityInOneDomain":       {`shredstore_key_majority_in_one_domain{domain="zone"}`: "1+0"},
	"ShredstoreVolumeMajorityInOneDomain":    {`shredstore_volumes_with_majority_in_one_domain{domain="zone"}`: "1+0"},
	"ShredstorePartitionMajorityInOneDomain": {`shredstore_partitions_with_majority_in_one_domain{domain="zone"}`: "1+0"},
	"ShredstoreLatencyHigh":                  {fmt.Sprintf(bucketSeries, "0.25"): "0+980"},
	"ShredstoreZoneDown":                     {`shredstore_cluster_node_up{node="key-1",zone="a"}`: "1+0x1494 0+0"},
	"ShredstoreNodeSlow":                     {`shredstore_cluster_node_slow`: "1+0"},
	"ShredstoreNodeDown":                     {`shredstore_cluster_node_up`: "0+0"},
	"ShredstoreCertificateExpiring":          {`shredstore_certificate_expiry_timestamp_seconds`: "1700000+0"},
	"ShredstoreS3CertificateExpiring":        {`shredstore_s3_certificate_expiry_timestamp_seconds{instance="gateway-1"}`: "1200000+0"},
}

type object = map[string]any

// buildRuleTest returns a promtool test in which exactly alertNames fire.
func buildRuleTest(changes series, alertNames ...string) object {
	merged := maps.Clone(healthySeries)
	maps.Copy(merged, changes)
	var inputs, samples []object
	for selector, values := range merged {
		inputs = append(inputs, object{"series": selector, "values": fmt.Sprintf("%sx%d", values, sampleCount)})
	}
	for _, name := range alertNames {
		samples = append(samples, object{"labels": fmt.Sprintf("{alertname=%q}", name), "value": 1})
	}
	return object{"interval": "1m", "input_series": inputs, "promql_expr_test": []object{{
		"expr": `count by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": fmt.Sprintf("%dm", sampleCount), "exp_samples": samples,
	}}}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachAlertFiresOnItsFaultOnly(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		testutil.SkipOutsideCI(t, "promtool is not on PATH; `make test` installs it")
	}
	rules, err := os.ReadFile(rulesPath)
	requireNoError(t, err)
	tests := []object{buildRuleTest(nil)}
	for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		tests = append(tests, buildRuleTest(faultsByAlert[match[1]], match[1]))
	}
	if alertCount := len(tests) - 1; alertCount != len(faultsByAlert) {
		t.Errorf("%s has %d alerts, expected the %d of faultsByAlert", rulesPath, alertCount, len(faultsByAlert))
	}
	absolutePath, err := filepath.Abs(rulesPath)
	requireNoError(t, err)
	encoded, err := json.Marshal(object{"rule_files": []string{absolutePath}, "evaluation_interval": "5m", "tests": tests}) // JSON is YAML.
	requireNoError(t, err)
	testPath := filepath.Join(t.TempDir(), "tests.yml")
	requireNoError(t, os.WriteFile(testPath, encoded, 0o600))
	for _, arguments := range [][]string{{"check", "rules", absolutePath}, {"test", "rules", testPath}} {
		if output, err := exec.CommandContext(t.Context(), "promtool", arguments...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}
