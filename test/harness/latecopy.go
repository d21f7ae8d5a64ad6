package harness

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// RecordingClient is a client that can send a request again, as a paused gateway does with an
// attempt that was abandoned. It is not safe for concurrent use.
type RecordingClient struct {
	*client.Client
	// GetTime dates the signatures. Replace it for a cluster with a WallClock.
	GetTime func() time.Time
	// beforeSend, unless nil, runs between the signing and the sending of the next request.
	beforeSend  func()
	signer      *sigv4.Signer
	cluster     *Cluster
	lastRequest *http.Request
}

// NewRecordingClient returns a client of all gateways, which must not use TLS.
func (c *Cluster) NewRecordingClient(accessKeyID, secret string) *RecordingClient {
	recorder := &RecordingClient{GetTime: time.Now, signer: sigv4.NewSigner(accessKeyID, secret, client.DefaultRegion), cluster: c}
	config := client.Config{AccessKeyID: accessKeyID, SecretAccessKey: secret, HTTPClient: &http.Client{Transport: recorder}, RetryTimeout: Timeout}
	for _, gateway := range c.ListNodes(wire.RoleGateway) {
		config.Endpoints = append(config.Endpoints, gateway.S3URL)
	}
	var err error
	recorder.Client, err = client.New(config)
	RequireNoError(c.t, err)
	return recorder
}

// RoundTrip implements http.RoundTripper.
func (r *RecordingClient) RoundTrip(request *http.Request) (*http.Response, error) {
	r.lastRequest = request.Clone(context.WithoutCancel(request.Context()))
	r.signer.SignHTTP(r.lastRequest, sigv4.UnsignedPayload, r.GetTime())
	if r.beforeSend != nil {
		r.beforeSend()
		return http.DefaultTransport.RoundTrip(r.lastRequest) // The delay may exceed the attempt's timeout.
	}
	return http.DefaultTransport.RoundTrip(r.lastRequest.Clone(request.Context()))
}

// PostLate signs a POST request, runs beforeSend in a later second, and then sends the request once.
func (r *RecordingClient) PostLate(path string, body any, beforeSend func()) error {
	r.beforeSend = func() {
		time.Sleep(2 * time.Second) // The cluster time, which limits the next signature's, can lag.
		beforeSend()
	}
	defer func() { r.beforeSend = nil }()
	return r.Call(r.cluster.t.Context(), client.Request{Method: http.MethodPost, Path: path, Body: body, AtMostOnce: true}, nil)
}

// CopyLastRequest returns a function that sends the client's last request again until
// its status is not 503, and returns that status.
func (r *RecordingClient) CopyLastRequest() func() int {
	request := r.lastRequest
	return func() (statusCode int) {
		WaitUntil(r.cluster.t, "a copy of a request is answered", func() (err error) {
			if request.Body, err = request.GetBody(); err != nil {
				return err
			}
			response, err := http.DefaultTransport.RoundTrip(request)
			if err != nil {
				return err
			}
			if statusCode = response.StatusCode; statusCode == http.StatusServiceUnavailable {
				err = errors.New(response.Status)
			}
			return errors.Join(err, response.Body.Close())
		})
		return statusCode
	}
}
