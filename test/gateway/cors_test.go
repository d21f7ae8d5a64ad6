package gateway_test

import (
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const appOrigin = "https://app.test"

// sendCrossOrigin sends an unsigned request, and returns its status and allowed origin.
func (t *bucketTest) sendCrossOrigin(gateway *harness.Node, method, bucket string) (status int, allowedOrigin string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, gateway.S3URL+"/"+bucket+"/key", nil)
	harness.RequireNoError(t, err)
	request.Header = http.Header{"Origin": {appOrigin}, "Access-Control-Request-Method": {"PUT"}}
	response, err := http.DefaultClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header.Get("Access-Control-Allow-Origin")
}

func testUnsignedRequestsSpareTheKeyService(t *bucketTest) {
	const userCount, lookupsPerSecond = 300, 10
	const lookupMetric, cachedKeyMetric = "shredstore_gateway_key_lookup_seconds_count", "shredstore_gateway_cached_keys"
	t.requireSuccess(t.gateways[0].PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: t.bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{appOrigin}, AllowedMethods: []string{"PUT"}}},
	}}))
	users := make([]string, userCount)
	for index := range users {
		users[index] = fmt.Sprint(*t.bucket, index)
	}
	t.cluster.CreateUsers(users...)
	gateways := t.cluster.ListNodes(wire.RoleGateway)
	warm, cold := gateways[0], gateways[1]
	lookupCount, cachedKeyCount := cold.ReadMetric(lookupMetric), cold.ReadMetric(cachedKeyMetric)

	for _, user := range users {
		if status, _ := t.sendCrossOrigin(cold, "PUT", user); status != http.StatusForbidden {
			t.Fatalf("unsigned PUT: status = %d, expected 403", status)
		}
	}
	if added := cold.ReadMetric(lookupMetric) - lookupCount; added != 0 {
		t.Errorf("%d unsigned writes caused %v key lookups", userCount, added)
	}
	for _, gateway := range []*harness.Node{warm, cold} {
		if status, origin := t.sendCrossOrigin(gateway, "OPTIONS", *t.bucket); status != http.StatusOK || origin != appOrigin {
			t.Errorf("preflight at %s = %d for origin %q, expected 200 for %s", gateway.Name, status, origin, appOrigin)
		}
	}

	startedAt, lookupCount := time.Now(), cold.ReadMetric(lookupMetric)
	for _, user := range users {
		t.sendCrossOrigin(cold, "OPTIONS", user)
	}
	if added, limit := cold.ReadMetric(lookupMetric)-lookupCount, lookupsPerSecond*(1+time.Since(startedAt).Seconds()); added > limit {
		t.Errorf("%d preflights caused %v key lookups, expected at most %.0f", userCount, added, limit)
	}
	if current := cold.ReadMetric(cachedKeyMetric); current > cachedKeyCount {
		t.Errorf("cached keys = %v after unsigned requests, expected at most %v", current, cachedKeyCount)
	}
}
