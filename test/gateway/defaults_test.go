package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const defaultsDocument = "\ufeff" + `{
	"CORSRules": [{"AllowedOrigins": ["` + appOrigin + `"], "AllowedMethods": ["PUT"]}],
	"Rules": [{"ID": "default", "Status": "Enabled", "Filter": {"And": {"Prefix": "trash/", "ObjectSizeLessThan": 10}}, "Expiration": {"Days": 30}}]
}` + "\r\n"

func writeDocument(t *testing.T, document string) string {
	path := filepath.Join(t.TempDir(), "defaults.json")
	harness.RequireNoError(t, os.WriteFile(path, []byte(document), 0o600))
	return path
}

func (t *bucketTest) waitForExpiration(key, ruleID string) {
	t.Helper()
	harness.WaitUntil(t, "the expiration of "+key+" follows the defaults", func() error {
		if actual := t.getExpiration(key); (actual == "") != (ruleID == "") || !strings.Contains(actual, ruleID) {
			return fmt.Errorf("expiration = %q, expected the rule %q", actual, ruleID)
		}
		return nil
	})
}

func TestBucketDefaults(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, Partitionable: true})
	plain, custom := newBucketTest(t, cluster), newBucketTest(t, cluster)
	custom.setRules(newPrefixRule("other/", &types.LifecycleExpiration{Days: new(int32(1))}))
	plain.putBody("trash/old", nil)
	custom.putBody("trash/old", nil)
	for document, arguments := range map[string][]string{
		defaultsDocument: nil,
		`{"Rules": [{"Status": "Enabled", "Filter": {"Prefx": "trash/"}, "Expiration": {"Days": 1}}]}`: {"--yes"},
		`{"CORSRules": [{"AllowedOrigins": ["*"]}]}`:                                                   {"--yes"},
	} {
		if result := cluster.TryCLI(append([]string{"bucket-defaults", "set", writeDocument(t, document)}, arguments...)...); result.ExitCode != 1 {
			t.Fatalf("setting %s with %q = %+v, expected a refusal", document, arguments, result)
		}
	}
	plain.requireTexts("defaults after the refusals", strings.Fields(cluster.RunCLI("bucket-defaults", "show")), "{}")

	cluster.RunCLI("bucket-defaults", "set", "--yes", writeDocument(t, defaultsDocument))
	plain.waitForExpiration("trash/old", "default")
	custom.requireTexts("expiration under the bucket's own rules", []string{custom.getExpiration("trash/old")}, "")
	custom.deleteRules()
	custom.waitForExpiration("trash/old", "default")

	// The defaults must survive the restart of every node that holds them.
	restarted := cluster.ListNodes(wire.RoleKey | wire.RoleGateway)
	harness.KillNodes(restarted)
	cluster.StartNodes(restarted...)
	gateway := cluster.ListNodes(wire.RoleGateway)[1]
	harness.WaitUntil(t, "the gateway writes", func() error { return plain.gateways[1].Put(t.Context(), *plain.bucket, "trash/new", nil) })
	if plain.getExpiration("trash/new") == "" {
		t.Error("the first write after a restart does not expire")
	}
	rules, err := plain.gateways[1].GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: plain.bucket})
	if err != nil || rules.CORSRules[0].AllowedOrigins[0] != appOrigin {
		t.Errorf("CORS rules in effect = %+v, %v", rules, err)
	}
	for index := range 100 {
		if status, origin := plain.sendCrossOrigin(gateway, "OPTIONS", fmt.Sprint("uncached-", index)); status != http.StatusOK || origin != appOrigin {
			t.Fatalf("preflight %d = %d for origin %q, expected 200 for %s", index, status, origin, appOrigin)
		}
	}

	plain.writeUnderRemovedDefault("overdue/note")
	plain.requireBody(0, s3.GetObjectInput{Key: new("overdue/note")}, nil)
	plain.waitForExpiration("trash/old", "")
	plain.waitForExpiration("trash/new", "")
	harness.WaitUntil(t, "the sweep has ended", func() error {
		defaults, err := cluster.Client.GetBucketDefaults(t.Context())
		if defaults.IsApplying {
			return errors.New("the rules are still being applied")
		}
		return err
	})
	// Storage nodes have looked for expired records before the sweep came to this one.
	plain.requireTexts("keys", plain.listKeys(), "overdue/note", "trash/new", "trash/old")
}

// writeUnderRemovedDefault removes all defaults, and writes key through a gateway that
// cannot have heard of that, and whose rule would expire it at once.
func (t *bucketTest) writeUnderRemovedDefault(key string) {
	const overdueRule = `{"Status": "Enabled", "Filter": {"Prefix": "overdue/"}, "Expiration": {"Date": "2020-01-01T00:00:00Z"}}`
	const futureRule = `{"ID": "future", "Status": "Enabled", "Filter": {"Prefix": "trash/"}, "Expiration": {"Days": 30}}`
	t.requireSuccess(t.cluster.Client.SetBucketDefaults(t.Context(), []byte(`{"Rules": [`+overdueRule+`, `+futureRule+`]}`)))
	harness.WaitUntil(t, "the gateway has the rule", func() error {
		if t.putBody("overdue/expired", nil).Expiration == nil {
			return errors.New("a write does not expire")
		}
		return nil
	})
	t.cluster.Network.Partition(t.cluster.ListNodes(wire.RoleGateway)[1:], t.cluster.ListNodes(wire.RoleKey))
	t.requireSuccess(t.cluster.Client.SetBucketDefaults(t.Context(), []byte("{}")))
	time.Sleep(2 * time.Second) // The first pass of the sweep does not see the next write.
	if t.putBody("trash/new", nil).Expiration == nil {
		t.Fatal("the gateway that is cut off did not write under the removed rule")
	}
	runRace(func() {
		if expiration := t.putBody(key, nil).Expiration; expiration != nil {
			t.Errorf("a write after the removal of the rule has the expiration %s", *expiration)
		}
	}, t.cluster.Network.Heal, time.Second)
}

func (t *bucketTest) setDefaultRule(filter, expiration string) {
	t.Helper()
	harness.WaitUntil(t, "the default rule is set", func() error { return t.trySetDefaultRule(filter, expiration) })
}

// trySetDefaultRule sets one default rule through the first gateway, given the members of its Filter and its Expiration.
func (t *bucketTest) trySetDefaultRule(filter, expiration string) error {
	document := fmt.Sprintf(`{"Rules": [{"Status": "Enabled", "Filter": {%s}, "Expiration": {%s}}]}`, filter, expiration)
	key := t.cluster.AccessKey
	admin, err := client.New(client.Config{Endpoints: t.cluster.ListEndpoints()[:1], AccessKeyID: key.ID, SecretAccessKey: key.Secret})
	harness.RequireNoError(t, err)
	return admin.Call(t.Context(), client.Request{Method: http.MethodPost, Path: "bucket-defaults", Body: json.RawMessage(document), AtMostOnce: true}, nil)
}

const trashFilter, pastDate = `"Tag": {"Key": "state", "Value": "trash"}`, `"Date": "2020-01-01T00:00:00Z"`

// waitForDefaultDate returns once the gateway applies the default rule with trashFilter and pastDate.
func (t *bucketTest) waitForDefaultDate(gatewayIndex int) {
	harness.WaitUntil(t, "the gateway has the rule", func() error {
		_, err := t.gateways[gatewayIndex].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: new("probe"), Tagging: new("state=trash")})
		if err == nil {
			_, err = t.gateways[gatewayIndex].Get(t.Context(), *t.bucket, "probe")
		}
		if harness.GetErrorCode(err) != "NoSuchKey" {
			return fmt.Errorf("error = %w, expected NoSuchKey", err)
		}
		return nil
	})
}

// The isolated gateway's writes have no hint, and the sweep has passed their bucket or cannot run.
func TestNewDefaultAppliesToReadsAndStandsForAnIsolatedGateway(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3, Partitionable: true}))
	ctx, isolated := t.Context(), test.gateways[1]
	test.putBody("kept", nil)
	test.cluster.Network.Partition(test.cluster.ListNodes(wire.RoleGateway)[1:], test.cluster.ListNodes(wire.RoleKey))
	test.setDefaultRule(trashFilter, pastDate)
	test.waitForDefaultDate(0)
	for _, key := range []string{"read", "listed"} {
		test.putBody(key, nil)
		test.setTags(key, trashTag)
	}
	_, err := test.gateways[0].Get(ctx, *test.bucket, "read")
	test.requireErrorCode(err, "NoSuchKey")
	if output, err := test.gateways[0].ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: test.bucket}); err != nil || len(output.Contents) != 1 {
		t.Fatalf("listing = %+v, error = %v, expected one object", output, err)
	}
	for _, key := range []string{"read", "listed"} {
		_, err = isolated.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: test.bucket, Key: &key})
		test.requireErrorCode(err, "NoSuchKey")
	}
	test.requireTexts("keys on the isolated gateway", test.listKeys(), "kept")
}

// The isolated gateway tags the object under the wrong rule, after its correction.
func TestCorrectedDefaultExpiresNothingThroughAnIsolatedGateway(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3, Partitionable: true}))
	test.setDefaultRule(trashFilter, pastDate)
	test.waitForDefaultDate(1)
	test.putBody("note", []byte("note"))
	test.cluster.Network.Partition(test.cluster.ListNodes(wire.RoleGateway)[1:], test.cluster.ListNodes(wire.RoleKey))
	test.setDefaultRule(trashFilter, `"Days": 30`)
	test.setTags("note", trashTag)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := test.gateways[1].Get(ctx, *test.bucket, "note"); harness.GetErrorCode(err) == "NoSuchKey" {
		t.Fatal("the isolated gateway has expired the object by the corrected rule")
	}
	test.requireBody(0, s3.GetObjectInput{Key: new("note")}, []byte("note"))
	test.cluster.Network.Heal()
	harness.WaitUntil(t, "the reconnected gateway serves the object", func() error {
		_, err := test.gateways[1].Get(t.Context(), *test.bucket, "note")
		return err
	})
}

func TestOnlyAChangeThatMaySpareObjectsWaitsForPartitions(t *testing.T) {
	t.Parallel()
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	test.setDefaultRule(trashFilter, `"Days": 100`)
	// Release 0.5.0 refused further changes from about the 60th on, until a sweep had ended.
	for days := 99; days > 30; days-- {
		harness.RequireNoError(t, test.trySetDefaultRule(trashFilter, fmt.Sprint(`"Days": `, days)))
	}
	storageNodes := test.cluster.ListNodes(wire.RoleStorage)
	harness.KillNodes(storageNodes)
	test.setDefaultRule(trashFilter, pastDate)
	// The second attempt changes nothing, and must not report success either.
	for range 2 {
		if err := test.trySetDefaultRule(trashFilter, `"Days": 30`); err == nil || !strings.Contains(err.Error(), "a partition has not confirmed it") {
			t.Fatalf("error = %v, expected one about an unconfirmed change", err)
		}
	}
	test.cluster.StartNodes(storageNodes...)
	test.setDefaultRule(trashFilter, `"Days": 30`)
}

func TestAnotherGatewayContinuesSweep(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("the claim of the killed gateway lasts a minute; set SHREDSTORE_LONG_TESTS=1")
	}
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	ctx, cluster, users := t.Context(), test.cluster, make([]string, 10_000)
	for index := range users {
		users[index] = fmt.Sprint("user-", index)
	}
	cluster.CreateUsers(users...)
	test.runConcurrently(len(users), func(index int) error { return test.gateways[0].Put(ctx, users[index], "trash/note", nil) })
	waitForSweep := func(condition string, isReached func(client.LifecycleSweep) bool) {
		harness.WaitUntil(t, condition, func() error {
			policy, err := cluster.Client.UpdatePolicy(ctx, map[string]int64{})
			if sweep := policy.BucketDefaults.Sweep; err == nil && !isReached(sweep) {
				return fmt.Errorf("sweep = %+v", sweep)
			}
			return err
		})
	}
	gateways := cluster.ListNodes(wire.RoleGateway)
	gateways[1].Stop()
	cluster.RunCLI("bucket-defaults", "set", "--yes", writeDocument(t, defaultsDocument))
	waitForSweep("the sweep is claimed", func(sweep client.LifecycleSweep) bool { return sweep.ClaimedUntil > sweep.RestartAt })
	gateways[0].Kill()
	gateways[1].Start()
	waitForSweep("the sweep has ended", func(sweep client.LifecycleSweep) bool { return sweep == client.LifecycleSweep{} })
	test.runConcurrently(len(users), func(index int) error {
		output, err := test.gateways[1].HeadObject(ctx, &s3.HeadObjectInput{Bucket: &users[index], Key: new("trash/note")})
		if err == nil && output.Expiration == nil {
			return fmt.Errorf("the object of %s does not expire", users[index])
		}
		return err
	})
}

// The removal of a bucket's own rules takes effect for all of its objects at once, before its pass has reached them.
func TestUncoveredDefaultAppliesToAllObjectsAtOnce(t *testing.T) {
	t.Parallel()
	const objectCount, probeCount = 4000, 40
	test := newBucketTest(t, harness.Start(t, harness.Options{KeyNodeCount: 3}))
	ctx := t.Context()
	test.setDefaultRule(trashFilter, pastDate)
	test.waitForDefaultDate(0)
	test.waitForDefaultDate(1)
	test.setRules(newPrefixRule("other/", expiresNow))
	test.runConcurrently(objectCount, func(index int) error {
		_, err := test.gateways[index%2].PutObject(ctx, &s3.PutObjectInput{Bucket: test.bucket, Key: new(fmt.Sprint(index)), Tagging: new("state=trash")})
		return err
	})
	var removal sync.WaitGroup
	defer removal.Wait()
	removal.Go(func() {
		if _, err := test.gateways[0].DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: test.bucket}); err != nil {
			t.Error(err)
		}
	})
	for deadline := time.Now().Add(harness.Timeout); ; {
		output, err := test.gateways[1].GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: test.bucket})
		if err == nil && output.Rules[0].Filter.Tag != nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("rules = %+v, error = %v, expected the default", output, err)
		}
	}
	test.runConcurrently(probeCount, func(index int) error {
		_, err := test.gateways[1].PutObject(ctx, &s3.PutObjectInput{Bucket: test.bucket, Key: new(fmt.Sprint(index)), IfNoneMatch: new("*")})
		return err
	})
}
