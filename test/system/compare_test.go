package system

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/test/harness"
)

// probeTimeout limits a request that the model expects to stay unanswered.
const probeTimeout = 300 * time.Millisecond

// clockSigner signs requests at the time of the cluster.
type clockSigner struct{ clock harness.WallClock }

func (s clockSigner) SignHTTP(ctx context.Context, key aws.Credentials, request *http.Request,
	payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions),
) error {
	return v4.NewSigner().SignHTTP(ctx, key, request, payloadHash, service, region, s.clock.GetTime(), options...)
}

func (r *run) newS3Client(gatewayIndex int, key accessKey) harness.S3Client {
	return r.cluster.NewS3Client(gatewayIndex, func(options *s3.Options) {
		options.HTTPSignerV4, options.Retryer = clockSigner{r.clock}, aws.NopRetryer{}
		options.Credentials = credentials.NewStaticCredentialsProvider(key.id, key.secret, "")
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	})
}

// errMismatch marks an answer that contradicts the model.
var errMismatch = errors.New("mismatch")

// isUnavailable reports whether err is a 503 or a missing answer. Any other answer is final.
func isUnavailable(err error) bool {
	return err != nil && !errors.Is(err, errMismatch) && slices.Contains([]string{"", "SlowDown", "ServiceUnavailable"}, harness.GetErrorCode(err))
}

// retryRequest repeats request until it gets a final answer, or timeout has passed.
func (r *run) retryRequest(timeout time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	defer cancel()
	var previous error
	for {
		err := request(ctx)
		if !isUnavailable(err) {
			return err
		}
		if ctx.Err() != nil {
			return errors.Join(previous, err)
		}
		previous = err
		time.Sleep(pollInterval)
	}
}

func runConcurrently[Item any](items []Item, check func(Item) error) error {
	errs := make([]error, len(items))
	var group sync.WaitGroup
	for index, item := range items {
		group.Go(func() { errs[index] = check(item) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// compareWithModel waits for `status`, which may lag. The first answer to any other request must be right.
func (r *run) compareWithModel() {
	r.advanceTime(r.clock.GetTime())
	r.waitForStatus("status counts the users and erasures of the model", r.compareKeyStatus)
	r.compareErasures()
	gateway := chooseOne(r, r.gateways...)
	orderSeed := r.random.Uint64()
	harness.RequireNoError(r.t, runConcurrently(r.users, func(u *user) error {
		if err := errors.Join(r.compareUser(gateway, u, newRandom(orderSeed, u.id)), r.compareMessage(gateway, u)); err != nil {
			return fmt.Errorf("%s: %w", u.id, err)
		}
		return nil
	}))
	r.compareChangedUsers(gateway)
	r.waitForStatus("status shows the losses of the model", r.compareStorageStatus)
}

type clusterStatus struct {
	client.ClusterStatus
	KeyService keyapi.Status `json:"key_service"`
}

func (r *run) getStatus() (status clusterStatus, err error) {
	result := r.tryCLI("status --json")
	if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil || status.KeyServiceError != "" {
		return status, fmt.Errorf("status failed: %s%s", result.Stderr, status.KeyServiceError)
	}
	return status, nil
}

func (r *run) waitForStatus(condition string, check func(clusterStatus) error) {
	r.t.Helper()
	harness.WaitUntil(r.t, condition, func() error {
		status, err := r.getStatus()
		if err == nil {
			err = check(status)
		}
		if err != nil {
			time.Sleep(pollInterval)
		}
		return err
	})
}

func (r *run) compareKeyStatus(status clusterStatus) error {
	type counts struct{ Users, Scheduled, Holds, Receipts uint64 }
	countUsers := func(isSelected func(*user) bool) uint64 { return uint64(len(r.listUsers(isSelected))) }
	expected := counts{countUsers((*user).isLive), countUsers(isScheduled), countUsers(isHeld), countUsers(isErased)}
	keys := status.KeyService
	actual := counts{keys.UserCount, keys.ScheduledErasureCount, keys.HoldCount, keys.ReceiptCount}
	if r.areRecordsLost { // A receipt waits for the fence.
		actual.Receipts += keys.PendingErasureCount
	}
	if actual != expected {
		return fmt.Errorf("counts = %+v, expected %+v; blocker %q", actual, expected, keys.OldestPendingBlocker)
	}
	return nil
}

func (r *run) compareStorageStatus(status clusterStatus) error {
	if !isFilling(r) && (status.Partitions.Unavailable > 0 || status.Partitions.Total == 0) != r.areRecordsLost {
		return fmt.Errorf("partitions = %+v, but areRecordsLost = %v", status.Partitions, r.areRecordsLost)
	}
	if r.hasUnreadableBlobs() && status.Volumes.Lost == 0 {
		return fmt.Errorf("volumes = %+v, expected lost ones", status.Volumes)
	}
	return nil
}

func (r *run) compareErasures() {
	output := r.requireExitCode("erasure list", r.tryCLI("erasure list --json", listUserIDs(r.users)...), 0)
	schedules := parseJSON[client.SchedulesResponse](r, output).Users
	for index, u := range r.users {
		actual := schedules[index]
		isEqual := strings.Replace(string(actual.State), "pending", "complete", 1) == u.getErasureState() && actual.IsHeld == u.isHeld
		if !u.isErased {
			isEqual = isEqual && len(actual.Requests) == len(u.requests)
			for _, request := range actual.Requests {
				isEqual = isEqual && request.DueAt.Sub(u.requests[request.AccessKey].dueAt).Abs() < time.Hour
			}
		}
		if !isEqual {
			r.t.Fatalf("erasure of %s = %+v, expected %s with requests %+v and isHeld = %v", u.id, actual, u.getErasureState(), u.requests, u.isHeld)
		}
	}
}

// compareUser accepts a 503, or any of u.candidates, while the records are lost. Otherwise random orders the
// comparisons, because the first request that reads a due version commits its expiry.
func (r *run) compareUser(gateway harness.S3Client, u *user, random *rand.Rand) error {
	timeout, candidates := harness.Timeout, []*bucket{u.bucket}
	comparisons, earlyCount := []func(harness.S3Client, string, *bucket) error{r.compareFirstPass, r.compareCounters, r.compareContents}, 0
	if r.areRecordsLost {
		timeout, candidates = probeTimeout, u.candidates
	} else if u.getErrorCode() == "" {
		random.Shuffle(len(comparisons), func(a, b int) { comparisons[a], comparisons[b] = comparisons[b], comparisons[a] })
		earlyCount = random.IntN(len(comparisons) + 1)
	}
	runComparisons := func(selected []func(harness.S3Client, string, *bucket) error, b *bucket) (err error) {
		for _, compare := range selected {
			err = errors.Join(err, compare(gateway, u.id, b))
		}
		return err
	}
	if err := runComparisons(comparisons[:earlyCount], u.bucket); err != nil {
		return err
	}
	var actual []string
	err := r.retryRequest(timeout, func(ctx context.Context) (err error) {
		actual, err = readBucket(ctx, gateway, u.id)
		return err
	})
	switch {
	case r.areRecordsLost && isUnavailable(err):
		return nil
	case isUnavailable(err) || harness.GetErrorCode(err) != u.getErrorCode():
		return errors.Join(fmt.Errorf("error code = %q, expected %q", harness.GetErrorCode(err), u.getErrorCode()), err)
	case err != nil:
		return nil
	}
	expected := []string{"503"}
	for _, candidate := range candidates {
		if expected = r.describeBucket(candidate); slices.Equal(actual, expected) {
			return errors.Join(r.compareFeed(gateway, u.id, candidate), runComparisons(comparisons[earlyCount:], candidate))
		}
	}
	return fmt.Errorf("the bucket has\n  %s\nexpected\n  %s", strings.Join(actual, "\n  "), strings.Join(expected, "\n  "))
}

const (
	settingsFormat = "versioning %q, rule %q, CORS origin %q"
	versionFormat  = "%s: version %s, ETag %s, latest %v"
	markerFormat   = "%s: delete marker, null %v, latest %v"
)

// describeBucket returns what readBucket must return for b.
func (m *model) describeBucket(b *bucket) []string {
	effective := m.getEffectiveSettings(b)
	lines := []string{fmt.Sprintf(settingsFormat, effective.versioning, effective.rule.id, effective.corsOrigin)}
	var markers []string
	for _, key := range b.listKeys() {
		for index, v := range slices.Backward(b.objects[key]) {
			isLatest := index == len(b.objects[key])-1
			if v.isMarker() {
				markers = append(markers, fmt.Sprintf(markerFormat, key, v.id == nullVersionID, isLatest))
			} else {
				lines = append(lines, fmt.Sprintf(versionFormat, key, v.id, v.etag, isLatest))
			}
		}
	}
	return append(lines, markers...)
}

func readBucket(ctx context.Context, gateway harness.S3Client, userID string) ([]string, error) {
	listing, err := gateway.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &userID})
	if err != nil {
		return nil, err
	}
	actual, err := readSettings(ctx, gateway, userID)
	lines := []string{fmt.Sprintf(settingsFormat, actual.versioning, actual.rule.id, actual.corsOrigin)}
	for _, v := range listing.Versions {
		lines = append(lines, fmt.Sprintf(versionFormat, *v.Key, *v.VersionId, *v.ETag, *v.IsLatest))
	}
	for _, marker := range listing.DeleteMarkers {
		lines = append(lines, fmt.Sprintf(markerFormat, *marker.Key, *marker.VersionId == nullVersionID, *marker.IsLatest))
	}
	return lines, err
}

// readSettings returns only the ID of the rule.
func readSettings(ctx context.Context, gateway harness.S3Client, userID string) (actual settings, err error) {
	versioning, err := gateway.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &userID})
	if err != nil {
		return actual, err
	}
	actual.versioning = string(versioning.Status)
	lifecycle, err := gateway.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &userID})
	if err == nil {
		actual.rule.id = *lifecycle.Rules[0].ID
	} else if harness.GetErrorCode(err) != "NoSuchLifecycleConfiguration" {
		return actual, err
	}
	cors, err := gateway.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: &userID})
	if err == nil {
		actual.corsOrigin = cors.CORSRules[0].AllowedOrigins[0]
	} else if harness.GetErrorCode(err) != "NoSuchCORSConfiguration" {
		return actual, err
	}
	return actual, nil
}

// compareContents reads every key, and every version by its ID.
func (r *run) compareContents(gateway harness.S3Client, userID string, b *bucket) error {
	return runConcurrently(objectKeys, func(key string) error {
		currentErr := r.compareObject(gateway, &s3.GetObjectInput{Bucket: &userID, Key: &key}, b.getCurrentVersion(key))
		return errors.Join(currentErr, runConcurrently(b.objects[key], func(v version) error {
			if v.isMarker() || b.versioning == "" {
				return nil
			}
			return r.compareObject(gateway, &s3.GetObjectInput{Bucket: &userID, Key: &key, VersionId: &v.id}, &v)
		}))
	})
}

func (r *run) compareObject(gateway harness.S3Client, input *s3.GetObjectInput, expected *version) error {
	mayBeUnavailable := r.areRecordsLost || (expected != nil && expected.blob != blobIntact)
	timeout := harness.Timeout
	if mayBeUnavailable {
		timeout = probeTimeout
	}
	err := r.retryRequest(timeout, func(ctx context.Context) error {
		output, err := gateway.GetObject(ctx, input)
		if err != nil {
			return err
		}
		defer output.Body.Close()
		body, err := io.ReadAll(output.Body)
		tagCount := aws.ToInt32(output.TagCount)
		if err == nil && (expected == nil || !bytes.Equal(body, generateBody(expected.content)) || (tagCount > 0) != expected.isTagged) {
			return fmt.Errorf("%d tags and %d bytes that start with %.12q: %w", tagCount, len(body), body, errMismatch)
		}
		if err == nil && !expected.lastModified.IsZero() && !output.LastModified.Equal(expected.lastModified.Truncate(time.Second)) {
			return fmt.Errorf("Last-Modified = %s, expected %s: %w", output.LastModified, expected.lastModified, errMismatch)
		}
		return err
	})
	if err == nil || (expected == nil && harness.GetErrorCode(err) == "NoSuchKey") || (mayBeUnavailable && isUnavailable(err)) {
		return nil
	}
	return fmt.Errorf("GET %s, version %q, expected %v: %w", *input.Key, aws.ToString(input.VersionId), expected, err)
}

func (v version) String() string { return v.key + " " + v.content }

// generateBody returns the bytes of a content such as "photo-17".
func generateBody(content string) []byte {
	kind, _, _ := strings.Cut(content, "-")
	sizeBytes := map[string]int{"note": 200, "photo": 80_000, "video": 1_200_000}[kind]
	return bytes.Repeat([]byte(content+" "), sizeBytes/(len(content)+1))
}
