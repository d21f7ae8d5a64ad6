package gateway_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

func TestIsolatedGatewayRefusesVersionsThatNewDefaultsMayHaveExpired(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, Partitionable: true})
	ctx, bucket, days := t.Context(), "halina", 30
	isolated := cluster.NewS3Client(1, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	changeDefaults := func() error {
		days++
		_, err := cluster.Client.SetBucketDefaults(ctx, fmt.Appendf(nil, `{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "trash/"}, "Expiration": {"Days": %d}}]}`, days))
		return err
	}
	headObject := func(key string) error {
		_, err := isolated.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
		return err
	}
	harness.WaitUntil(t, "the defaults are set", changeDefaults)
	harness.WaitUntil(t, "the gateway writes under the defaults", func() error {
		_, _ = isolated.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket}) // The writes fail without it.
		output, err := isolated.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("trash/note")})
		if err == nil && output.Expiration == nil {
			err = errors.New("the write does not expire")
		}
		return errors.Join(err, isolated.Put(ctx, bucket, "note", nil))
	})
	// An attempt is inconclusive if the gateway's lease ends during it.
	harness.WaitUntil(t, "the isolated gateway refuses only what depends on the defaults", func() error {
		defer cluster.Network.Heal()
		if err := headObject("trash/note"); err != nil {
			return err
		}
		cluster.Network.Partition(cluster.ListNodes(wire.RoleGateway)[1:], cluster.ListNodes(wire.RoleKey))
		if err := changeDefaults(); err != nil {
			return err
		}
		for headObject("trash/note") == nil {
			time.Sleep(50 * time.Millisecond)
		}
		if _, err := isolated.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &bucket, Key: new("trash/note")}); err == nil {
			return errors.New("a tag change succeeded")
		}
		if _, err := isolated.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &bucket}); err == nil {
			return errors.New("a listing succeeded")
		}
		return errors.Join(headObject("note"), isolated.Put(ctx, bucket, "trash/new", nil))
	})
	harness.WaitUntil(t, "the reconnected gateway serves the version", func() error { return headObject("trash/note") })
}

func TestChangesOfDefaultsAreRefusedBeforeAnUnsweptGenerationIsDropped(t *testing.T) {
	t.Parallel()
	// A sweep ends only 40 s after the last change. A stall of that length permits 30 more changes.
	const minAcceptedCount, maxChangeCount = 60, 150
	cluster := harness.Start(t, harness.Options{KeyNodeCount: 3, GatewayCount: 1})
	changeCount, isRefused := 0, false
	for !isRefused && changeCount < maxChangeCount {
		harness.WaitUntil(t, "the change is accepted or refused", func() error {
			document := fmt.Sprintf(`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "%d/"}, "Expiration": {"Days": 1}}]}`, changeCount)
			request := client.Request{Method: http.MethodPost, Path: "bucket-defaults", Body: json.RawMessage(document), AtMostOnce: true}
			err := cluster.Client.Call(t.Context(), request, nil)
			if isRefused = err != nil && strings.Contains(err.Error(), "Too many changes"); isRefused {
				return nil
			} else if err == nil {
				changeCount++
			}
			return err
		})
	}
	if changeCount < minAcceptedCount || changeCount == maxChangeCount {
		t.Fatalf("the changes ended after %d, expected a refusal from %d on", changeCount, minAcceptedCount)
	}
	_, err := cluster.Client.SetBucketDefaults(t.Context(), []byte("{}"))
	harness.RequireNoError(t, err)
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
