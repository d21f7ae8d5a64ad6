package gateway_test

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

var expiresTomorrow = &types.LifecycleExpiration{Days: new(int32(1))}

func (t *bucketTest) createBackup() (backupID string) {
	var backup struct{ ID string }
	harness.RequireNoError(t, json.Unmarshal([]byte(t.cluster.RunCLI("backup", "create", "--json")), &backup))
	return backup.ID
}

func (t *bucketTest) restoreBackup(backupID string, flags ...string) {
	t.cluster.RunCLI(append([]string{"backup", "restore", backupID, "--user", *t.bucket, "--yes"}, flags...)...)
}

// requireGracePeriod checks that key expires 7 days after a restore that has just ended.
func (t *bucketTest) requireGracePeriod(key string) {
	t.Helper()
	text, _, _ := strings.Cut(t.getExpiration(key), `, rule-id`)
	date, err := time.Parse(`expiry-date="`+time.RFC1123+`"`, text)
	if hours := time.Until(date).Hours(); err != nil || hours < 167 || hours > 168 {
		t.Fatalf("expiration of %s = %q, expected 7 days after the restore", key, text)
	}
}

// A restore must not bring back the expiry of a rule that has been removed since.
func testRestoreClearsExpiration(t *bucketTest) {
	for _, isVersioned := range []bool{false, true} {
		if isVersioned {
			t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
		}
		t.setRules(newPrefixRule("", expiresTomorrow))
		versionID := t.putBody("note", []byte("note")).VersionId
		backupID := t.createBackup()
		t.deleteRules()
		t.deleteVersion("note", versionID)
		t.restoreBackup(backupID)
		t.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("note"))
		t.requireTexts("expiration", []string{t.getExpiration("note")}, "")
		t.deleteVersion("note", versionID)
	}
}

func testRestoreKeepsSettings(t *bucketTest) {
	t.setRules(newPrefixRule("", expiresTomorrow))
	t.putBody("note", nil)
	backupID := t.createBackup()
	t.deleteRules()
	t.setVersioning(t.gateways[0], types.BucketVersioningStatusEnabled)
	t.restoreBackup(backupID, "--overwrite")
	if output := t.putBody("new", nil); output.Expiration != nil || output.VersionId == nil {
		t.Fatalf("a write after the restore has expiration %v and version ID %v, expected only a version ID", output.Expiration, output.VersionId)
	}
}

func testRestoreAfterWrongRule(t *bucketTest) {
	bodies := map[string][]byte{"note": []byte("note"), "photo": generateBody(200_000), "trash/expired": nil}
	for key, body := range bodies {
		t.putBody(key, body)
	}
	t.setRules(newPrefixRule("trash/", expiresNow))
	backupID := t.createBackup()
	t.setRules(newPrefixRule("", expiresNow))
	t.requireTexts("keys under the wrong rule", t.listKeys())

	// Storage still has the expired records, and the wrong rule is still in effect.
	t.restoreBackup(backupID)
	t.requireTexts("restored keys", t.listKeys(), "note", "photo")
	t.requireBody(0, s3.GetObjectInput{Key: new("photo")}, bodies["photo"])
	t.requireGracePeriod("note")
	// A time that is not stored when it passes would not survive the next change of the rules.
	policy, err := t.cluster.Client.UpdatePolicy(t.Context(), map[string]int64{})
	if delay := time.Until(time.Unix(policy.BucketDefaults.LastRestoreSweepAt, 0)); err != nil || delay < 0 || delay > 5*24*time.Hour {
		t.Fatalf("the sweep is due in %s (error %v), expected two days before the grace period ends", delay, err)
	}
	t.setRules(newPrefixRule("", expiresTomorrow))
	t.setTags("note", trashTag)
	t.requireGracePeriod("note")
	t.deleteRules()
	t.requireTexts("expiration without rules", []string{t.getExpiration("note")}, "")
}
