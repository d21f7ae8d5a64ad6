package system

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

// deletedNameLifetime is the age up to which no cursor may expire while its partition lasts.
const deletedNameLifetime = 30 * day

// modelDevice follows the change feed of one user through all steps.
type modelDevice struct {
	harness.Device
	// These describe the last synchronization.
	synchronizedAt    time.Time
	incarnationNumber int
	wereRecordsLost   bool
}

// signingTransport signs the requests of package client again, at the time of the cluster.
type signingTransport struct {
	run     *run
	gateway harness.S3Client
}

func (s signingTransport) RoundTrip(original *http.Request) (*http.Response, error) {
	request, key := original.Clone(original.Context()), aws.Credentials{AccessKeyID: s.run.adminKey.id, SecretAccessKey: s.run.adminKey.secret}
	payloadHash, service := request.Header.Get("X-Amz-Content-Sha256"), "s3"
	if request.Header.Get("X-Amz-Target") != "" {
		service = "kms"
	}
	if err := (clockSigner{s.run.clock}).SignHTTP(request.Context(), key, request, payloadHash, service, client.DefaultRegion, time.Time{}); err != nil {
		return nil, err
	}
	return s.gateway.Options().HTTPClient.Do(request)
}

func (r *run) newGoClient(gateway harness.S3Client) *client.Client {
	return testutil.RequireValue(client.New(client.Config{
		Endpoints: []string{*gateway.Options().BaseEndpoint}, HTTPClient: &http.Client{Transport: signingTransport{r, gateway}},
		AccessKeyID: r.adminKey.id, SecretAccessKey: r.adminKey.secret,
	}))
}

// compareFeed requires that the user's device has the current objects of b, once it has applied the changes since the last step.
// It must follow a listing, because an expiry is a change only once it is committed.
func (r *run) compareFeed(gateway harness.S3Client, userID string, b *bucket) error {
	stored, _ := r.devices.LoadOrStore(userID, &modelDevice{Device: harness.Device{UserID: userID, Request: client.ChangesRequest{MaxKeys: 2}}})
	device, _ := stored.(*modelDevice)
	return r.compareDevice(gateway, device, b)
}

// compareFirstPass is compareFeed for a new device, which reads every object and so commits the expiry of the due ones.
func (r *run) compareFirstPass(gateway harness.S3Client, userID string, b *bucket) error {
	return r.compareDevice(gateway, &modelDevice{Device: harness.Device{UserID: userID}}, b)
}

func (r *run) compareDevice(gateway harness.S3Client, device *modelDevice, b *bucket) error {
	timeout := harness.Timeout
	if r.areRecordsLost {
		timeout = probeTimeout
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), timeout)
	defer cancel()
	_, err := device.Synchronize(ctx, r.newGoClient(gateway))
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == "NotImplemented" && *sourceDirectory != "../.." {
		return nil
	} else if err != nil && r.areRecordsLost && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the change feed: %w", err)
	}
	mayExpire := device.incarnationNumber != r.incarnation.number || device.wereRecordsLost || r.areRecordsLost || r.now.Sub(device.synchronizedAt) > deletedNameLifetime
	if device.ExpiryCount > 0 && !mayExpire {
		return errors.New("the cursor of the change feed has expired, although no partition was lost")
	}
	device.ExpiryCount, device.synchronizedAt, device.incarnationNumber, device.wereRecordsLost = 0, r.now, r.incarnation.number, r.areRecordsLost
	actual, expected := map[string]string{}, map[string]string{}
	for key, change := range device.Objects {
		actual[key] = change.ETag
	}
	for _, key := range b.listKeys() {
		if current := b.getCurrentVersion(key); current != nil {
			expected[key] = current.etag
		}
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the change feed has given the ETags %v, expected %v", actual, expected)
	}
	return nil
}
