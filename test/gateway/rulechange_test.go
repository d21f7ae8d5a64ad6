package gateway_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// A version that a writer commits while the rules change must end up under the new rules.
func testRuleChangeRacesWrites(t *bucketTest) {
	const objectCount = 300
	t.setRules(newPrefixRule("", &types.LifecycleExpiration{Days: new(int32(1))}))
	written := make(chan string, objectCount)
	go func() {
		defer close(written)
		for index := range objectCount {
			key := fmt.Sprint(index % 100)
			if err := t.gateways[1].Put(t.Context(), *t.bucket, key, []byte(key)); err != nil {
				t.Error(err)
			}
			written <- key
		}
	}()
	for range objectCount - 50 {
		<-written
	}
	t.setRules(newPrefixRule("", &types.LifecycleExpiration{Date: new(time.Date(2999, 1, 1, 0, 0, 0, 0, time.UTC))}))
	for range written { // The loop waits for the writer.
	}
	for _, key := range t.listKeys() {
		if expiration := t.getExpiration(key); !strings.Contains(expiration, "2999") {
			t.Fatalf("expiration of %s = %q, expected that of the new rule", key, expiration)
		}
		t.requireBody(0, s3.GetObjectInput{Key: &key}, []byte(key))
	}
}

// While a tag rule is being applied, a listing reads each record's tags after its scan.
func testListingRacesDeletionsUnderNewTagRule(t *bucketTest) {
	const objectCount = 600
	t.runConcurrently(objectCount, func(index int) error {
		_, err := t.gateways[index%2].PutObject(t.Context(), &s3.PutObjectInput{Bucket: t.bucket, Key: new(fmt.Sprint(index)), Tagging: new("state=trash")})
		return err
	})
	rules := []types.LifecycleRule{{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Tag: &types.Tag{Key: new("state"), Value: new("trash")}}, Expiration: expiresNow,
	}}
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() {
		input := &s3.PutBucketLifecycleConfigurationInput{Bucket: t.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}}
		if _, err := t.gateways[0].PutBucketLifecycleConfiguration(t.Context(), input); err != nil {
			t.Error(err)
		}
	})
	for deadline := time.Now().Add(harness.Timeout); ; {
		if _, err := t.gateways[1].Get(t.Context(), *t.bucket, "0"); harness.GetErrorCode(err) == "NoSuchKey" {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("error = %v, expected the rule to expire the object", err)
		}
	}
	for index := range 32 {
		requests.Go(func() {
			if _, err := t.gateways[0].DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: t.bucket, Key: new(fmt.Sprint(index))}); err != nil {
				t.Error(err)
			}
		})
	}
	t.requireTexts("keys under the rule", t.listKeys())
}

func testHoldKeepsExpiredObject(t *bucketTest) {
	photo := generateBody(200_000)
	t.putBody("trash/photo", photo)
	t.requireSuccess(t.cluster.Client.SetHolds(t.Context(), client.HoldsRequest{Users: []string{*t.bucket}}))
	t.putBody("live", nil)
	for days := range int32(3) {
		t.setRules(newPrefixRule("", &types.LifecycleExpiration{Days: new(days + 1)}))
	}
	t.setRules(newPrefixRule("trash/", expiresNow))
	t.requireTexts("keys", t.listKeys(), "live")
	var heldKeys []string
	for version, err := range t.cluster.Client.ListHeldVersions(t.Context(), *t.bucket) {
		harness.RequireNoError(t, err)
		var content bytes.Buffer
		if err := t.cluster.Client.WriteHeldVersion(t.Context(), *t.bucket, version, &content); err != nil || !bytes.Equal(content.Bytes(), photo) {
			t.Fatalf("held version of %s: %d other bytes, error = %v", version.Key, content.Len(), err)
		}
		heldKeys = append(heldKeys, version.Key)
	}
	t.requireTexts("held versions", heldKeys, "trash/photo")
}

// The records fill several commits.
func testRuleChangeOfManyObjects(t *bucketTest) {
	const objectCount = 400
	getBody := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, []int{10, 60_000, 70_000}[index%3]) }
	t.runConcurrently(objectCount, func(index int) error {
		return t.gateways[index%2].Put(t.Context(), *t.bucket, fmt.Sprint(index), getBody(index))
	})
	for _, prefix := range []string{"", "39"} {
		t.setRules(newPrefixRule(prefix, &types.LifecycleExpiration{Days: new(int32(1))}))
		for index := range objectCount {
			key := fmt.Sprint(index)
			if expiration := t.getExpiration(key); (expiration != "") != strings.HasPrefix(key, prefix) {
				t.Fatalf("with a rule for the prefix %q, the expiration of %s = %q", prefix, key, expiration)
			}
			t.requireBody(0, s3.GetObjectInput{Key: &key}, getBody(index))
		}
	}
}
