// Package commands tests bench, erase, access-key and the client example against
// real processes.
package commands

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/bench/report"
	"github.com/harbornote/shredstore/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func runForJSON[Output any](t *testing.T, cluster *harness.Cluster, commandLine string, arguments ...string) Output {
	t.Helper()
	var output Output
	encoded := cluster.RunCLI(append(strings.Fields(commandLine+" --json"), arguments...)...)
	harness.RequireNoError(t, json.Unmarshal([]byte(encoded), &output))
	return output
}

func TestBenchChecksEveryKindOfRequestOverHTTPS(t *testing.T) {
	cluster := harness.Start(t, harness.Options{HTTPS: true})
	result := runForJSON[report.Report](t, cluster, `bench --users 300 --rate 200 --duration 3s --warmup 0s --timeout 1m
		--size 100..64KiB --read-fraction 0.5 --range-fraction 0.5 --erasure-rate 20
		--photo-rate 8 --photo-size 200KiB --signup-rate 10 --list-rate 10 --full-listing`)
	for _, kind := range []report.Kind{report.Write, report.Read, report.Range, report.Photo, report.List, report.Signup} {
		if result.Total.GetStatistics(kind).Succeeded == 0 {
			t.Errorf("no %s succeeded", kind)
		}
	}
	if checks := result.Checks; checks.ReceiptsVerified == 0 || checks.ReadsRefused != checks.ReceiptsVerified {
		t.Errorf("checks = %+v, expected one refused read for each receipt", checks)
	}
}

func TestPurgeCanBeRerun(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	path := filepath.Join(t.TempDir(), "closed.csv")
	harness.RequireNoError(t, os.WriteFile(path, []byte("\ufeffName;User ID\r\nNowak, H;halina\r\n;\r\nUnknown;olga\r\n"), 0o600))
	cluster.RunCLI("user", "create", "halina")
	for range 2 {
		erasures := runForJSON[client.ErasuresResponse](t, cluster, "erase --column user_id --yes --wait --include-unknown", "--file", path).Erasures
		if len(erasures) != 2 || erasures[0].User != "halina" || erasures[0].State != client.ErasureComplete || !erasures[0].Existed || erasures[1].Existed {
			t.Fatalf("erasures = %+v", erasures)
		}
	}
	cluster.WaitForReceipts("halina", "olga")
}

func TestAccessKeyIsListedUntilRevoked(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	key := runForJSON[client.AccessKey](t, cluster, "access-key create --permissions read,erase")
	if listing := cluster.RunCLI("access-key", "list"); !strings.Contains(listing, key.ID) || strings.Contains(listing, key.Secret) || key.DailyErasureQuota != 100_000 {
		t.Errorf("key %s has quota %d, and the listing is:\n%s", key.ID, key.DailyErasureQuota, listing)
	}
	cluster.RunCLI("access-key", "revoke", key.ID)
	if listing := cluster.RunCLI("access-key", "list"); strings.Contains(listing, key.ID) {
		t.Errorf("revoked key %s is listed:\n%s", key.ID, listing)
	}
	if result := cluster.TryCLI("access-key", "revoke", "SKUNKNOWN"); result.ExitCode != 1 {
		t.Errorf("revoking an unknown key: %+v, expected exit status 1", result)
	}
}

func TestAccountClosureExamplePrintsValidReceipt(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	cluster.CreateUsers("halina")
	example := cluster.NewCommand("go", "run", "github.com/harbornote/shredstore/client/examples/closeaccount", "halina")
	example.Stderr = t.Output()
	output, err := example.Output()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, cluster.VerifyReceipt("halina", output))
}
