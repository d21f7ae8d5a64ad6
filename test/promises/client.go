package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	requestTimeout = 20 * time.Second
	retryDelay     = 50 * time.Millisecond
	erasuresPath   = "/_shredstore/v1/erasures"
	metadataHeader = "X-Amz-Meta-Label"
	// lifecycleRules expire nothing during a run, unless a wrong clock decides on expiry.
	lifecycleRules = `<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>` +
		`<Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>`
)

var httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}

type credentials struct{ accessKeyID, secret string }

// signRequest adds a SigV4 signature. The path and query must be canonical.
func (c credentials) signRequest(request *http.Request, body []byte) {
	c.signRequestAt(request, body, time.Now())
}

func (c credentials) signRequestAt(request *http.Request, body []byte, signedAt time.Time) {
	timestamp, payloadHash := signedAt.UTC().Format("20060102T150405Z"), fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("Host", request.URL.Host)
	request.Header.Set("X-Amz-Date", timestamp)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	names := slices.Sorted(maps.Keys(request.Header))
	signedHeaders := strings.ToLower(strings.Join(names, ";"))
	canonical := fmt.Appendf(nil, "%s\n%s\n%s\n", request.Method, request.URL.Path, request.URL.RawQuery)
	for _, name := range names {
		canonical = fmt.Appendf(canonical, "%s:%s\n", strings.ToLower(name), request.Header.Get(name))
	}
	canonical = fmt.Appendf(canonical, "\n%s\n%s", signedHeaders, payloadHash)
	scope := timestamp[:8] + "/us-east-1/s3/aws4_request"
	stringToSign := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, sha256.Sum256(canonical))
	signature := []byte("AWS4" + c.secret)
	for _, message := range append(strings.Split(scope, "/"), stringToSign) {
		mac := hmac.New(sha256.New, signature)
		mac.Write([]byte(message))
		signature = mac.Sum(nil)
	}
	request.Header.Set("Authorization",
		fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", c.accessKeyID, scope, signedHeaders, signature))
}

// client sends requests to one gateway, and records each attempt.
type client struct {
	credentials
	endpoint string
	history  *record
	trust    *trustFile
	// purgeSize, unless 0, makes each request a batch of that many users.
	purgeSize int
	// spansUpgrade is as in workloadConfig.
	spansUpgrade bool
}

func (c *client) withPurgeSize(purgeSize int) *client {
	batchClient := *c
	batchClient.purgeSize = purgeSize
	return &batchClient
}

func computeDigest(body []byte) string { return fmt.Sprintf("%x", md5.Sum(body)) }

// sendRequest makes one attempt. Only a put takes a body.
func (c *client) sendRequest(ctx context.Context, kind operation, user, object string, body []byte) *exchange {
	return c.sendExchange(ctx, &exchange{Operation: kind, User: user, Object: object}, body)
}

// sendExchange is sendRequest for a request with further fields.
func (c *client) sendExchange(ctx context.Context, e *exchange, body []byte) *exchange {
	e.Endpoint, e.PurgeSize, e.Start = c.endpoint, c.purgeSize, readClock()
	if err := c.completeExchange(ctx, e, body); err != nil {
		e.Error = err.Error()
	}
	e.End = readClock()
	c.history.addExchange(e)
	return e
}

// retryRequest repeats a request until its outcome is known, and a poll until the
// erasure is not pending. It gives up when ctx ends.
func (c *client) retryRequest(ctx context.Context, kind operation, user, object string) *exchange {
	return c.retryRequestUntil(ctx, kind, user, object, func(e *exchange) bool { return !e.isPendingErasure() })
}

func (e *exchange) isPendingErasure() bool {
	return e.Operation == operationPoll && e.isSuccess() && e.Receipt == nil && e.States["not_requested"] == 0
}

// retryRequestUntil returns the first definite reply that isFinal accepts, or the last one when ctx ends.
func (c *client) retryRequestUntil(ctx context.Context, kind operation, user, object string, isFinal func(*exchange) bool) *exchange {
	for ; ; time.Sleep(retryDelay) {
		e := c.sendRequest(ctx, kind, user, object, nil)
		if (e.isDefinite() && isFinal(e)) || ctx.Err() != nil {
			return e
		}
	}
}

func (c *client) buildRequest(ctx context.Context, e *exchange, body []byte) (*http.Request, error) {
	method, target, header := http.MethodGet, "/"+e.User+"/"+e.Object, http.Header{}
	switch e.Operation {
	case operationCreate:
		method = http.MethodPut
	case operationPut:
		method, e.Digest = http.MethodPut, computeDigest(body)
		header.Set(metadataHeader, c.history.Marker+e.Digest)
		header.Set("X-Amz-Tagging", c.history.Marker+"="+c.history.Marker)
		header.Set("Content-Type", "application/"+c.history.Marker)
		if e.IfMatch != "" {
			header.Set("If-Match", `"`+e.IfMatch+`"`)
		}
	case operationSetLifecycle:
		method, target, body = http.MethodPut, "/"+e.User+"?lifecycle=", []byte(lifecycleRules)
	case operationDelete:
		method = http.MethodDelete
	case operationList:
		target = fmt.Sprintf("/%s?list-type=2&max-keys=%d&prefix=%s&start-after=%s", e.User, listingPageSize, url.QueryEscape(e.Object), url.QueryEscape(e.After))
	case operationErase:
		method, target, body = http.MethodPost, erasuresPath, fmt.Appendf(nil, `{"users": [%q]}`, e.User)
	case operationPoll:
		target = erasuresPath + "/" + e.User + "?wait=1s"
	case operationSchedule, operationCancel, operationHold, operationRelease, operationSuspend, operationGetSchedule:
		method, target, body = http.MethodPost, scheduleTargets[e.Operation], buildScheduleBody(e)
	case operationListHeldVersions:
		target = "/_shredstore/v1/held-versions/" + e.User
	}
	if e.PurgeSize > 0 {
		method, target = http.MethodPost, purgeTargets[e.Operation]
		body = fmt.Appendf(nil, `{"users": ["%s"]}`, strings.Join(listPurgeUsers(e), `","`))
	}
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	c.signRequest(request, body)
	return request, nil
}

func (c *client) completeExchange(ctx context.Context, e *exchange, body []byte) error {
	request, err := c.buildRequest(ctx, e, body)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	e.Status = response.StatusCode
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if err := c.parseReply(e, response.Header, reply); err != nil {
		e.Defect = err.Error()
	}
	if e.Code == "RequestTimeTooSkewed" {
		e.Status = 0 // A gateway with a wrong clock counts as one that does not answer.
		return errors.New(e.Code)
	}
	return nil
}

func (c *client) parseReply(e *exchange, header http.Header, reply []byte) error {
	if c.spansUpgrade && e.Operation == operationPoll {
		reply = normalizeDashes(reply)
	}
	switch {
	case e.PurgeSize > 0:
		return c.parsePurgeReply(e, reply)
	case e.isScheduleRequest():
		return parseScheduleReply(e, reply)
	case e.Operation == operationErase || e.Operation == operationPoll:
		return parseErasure(e, reply)
	case !e.isSuccess():
		var failure struct{ Code string }
		err := xml.Unmarshal(reply, &failure)
		e.Code = failure.Code
		return err
	case e.Operation == operationList:
		return parseListing(e, reply)
	case e.Operation == operationGet:
		if e.Digest = computeDigest(reply); header.Get(metadataHeader) != c.history.Marker+e.Digest {
			return fmt.Errorf("metadata %q belongs to another body", header.Get(metadataHeader))
		}
	}
	if etag := strings.Trim(header.Get("ETag"), `"`); etag != e.Digest {
		return fmt.Errorf("ETag is %q, expected %q", etag, e.Digest)
	}
	return nil
}

// normalizeDashes gives the dash that begins a signature line the one JSON spelling that gateways use from 0.7.0 on.
// Every other byte of a receipt must stay the same.
func normalizeDashes(reply []byte) []byte {
	return bytes.ReplaceAll(reply, []byte(`\n`+"\u2014"), []byte(`\n\u2014`))
}

func parseErasure(e *exchange, reply []byte) error {
	var erasure struct {
		Code, State string
		Receipt     json.RawMessage
	}
	err := json.Unmarshal(reply, &erasure)
	if e.Code, e.Receipt = erasure.Code, erasure.Receipt; (erasure.State == "complete") != (e.Receipt != nil) {
		return fmt.Errorf("state %q has a receipt of %d bytes", erasure.State, len(e.Receipt))
	}
	return err
}
