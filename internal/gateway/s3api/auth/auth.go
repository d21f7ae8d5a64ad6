package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

// Authenticator is the state that the authentication of all requests shares.
type Authenticator struct {
	// AccessKeys is usually the model.Backend, which documents GetAccessKey.
	AccessKeys interface {
		GetAccessKey(ctx context.Context, id string) (*wire.AccessKey, error)
	}
	// GetGrantTime returns the time by which presigned URLs, forms and temporary credentials expire. Nil selects the local time.
	GetGrantTime func() time.Time

	verifier sigv4.Verifier
}

// SignedRequest is a request and what its authentication has established.
type SignedRequest struct {
	incoming.Request
	Authenticator *Authenticator

	// AccessKey is nil until the signature has been verified.
	AccessKey     *wire.AccessKey
	Authorization sigv4.Authorization
	// PayloadHash is the signed SHA-256 of the body, or the name of a mode such as sigv4.UnsignedPayload.
	PayloadHash string
	// PermanentKeyID is the ID that the request presented, or the parent of its temporary credentials.
	PermanentKeyID string
	// LegacyAuthorization is set in place of Authorization for a SigV2 URL.
	LegacyAuthorization *sigv2.Authorization
	// Session is set for temporary credentials.
	Session *temporary.Claims
}

// VerifySignature authenticates a request that is signed in its headers or its URL, and sets AccessKey and PayloadHash.
// Package payload verifies the body against that hash later. The signature must name service, but STS also admits one for S3.
// readBody is called only if the request does not declare the hash of its body.
func (r *SignedRequest) VerifySignature(service string, readBody func() ([]byte, error)) (err error) {
	if r.LegacyAuthorization != nil {
		return r.authenticateLegacyURL()
	}
	now := r.ReceivedAt
	if r.GetHeader("authorization") == "" {
		now = r.GetGrantTime()
	}
	if r.Authorization, err = sigv4.ParseAuthorization(r.HTTP.Headers, r.Query, now); err != nil {
		return err
	}
	if named := r.Authorization.Service; named != service && (named != sigv4.ServiceS3 || service != sigv4.ServiceSTS) {
		return fmt.Errorf("%w: the credential names the service %s, not %s", sigv4.ErrMalformedHeader, named, service)
	}
	accessKey, err := r.findAccessKey(r.Authorization.AccessKeyID, r.findSessionToken())
	if err != nil {
		return err
	}
	if r.PayloadHash, err = r.findPayloadHash(readBody); err != nil {
		return err
	}
	message := sigv4.Message{Method: r.HTTP.Method, Path: r.Path, Query: r.Query, Headers: r.HTTP.Headers, PayloadHash: r.PayloadHash}
	if err := r.Authenticator.verifier.Verify(&r.Authorization, accessKey.Secret, message); err != nil {
		return err
	}
	r.AccessKey = accessKey
	return r.addQueryHeaders()
}

func (r *SignedRequest) findPayloadHash(readBody func() ([]byte, error)) (string, error) {
	declared := r.GetHeader("x-amz-content-sha256")
	if r.Authorization.Presigned {
		return cmp.Or(r.GetParameter("X-Amz-Content-Sha256"), declared, sigv4.UnsignedPayload), nil
	}
	if declared != "" {
		return declared, nil
	}
	// General-purpose SigV4 clients sign the body's hash without declaring it.
	body, err := readBody()
	if err != nil {
		return "", err
	}
	return sigv4.HashPayload(body), nil
}

func (r *SignedRequest) findAccessKey(id, sessionToken string) (*wire.AccessKey, error) {
	if sessionToken != "" {
		return r.findSessionKey(id, sessionToken)
	}
	r.PermanentKeyID = id
	return r.loadPermanentKey()
}

func (r *SignedRequest) loadPermanentKey() (*wire.AccessKey, error) {
	accessKey, err := r.Authenticator.AccessKeys.GetAccessKey(r.Context, r.PermanentKeyID)
	if errors.Is(err, wire.ErrNotFound) {
		return nil, model.ErrInvalidAccessKey
	}
	return accessKey, err
}

// RecheckAccessKey fails if the request's key was revoked while the request waited, as it does for its body.
func (r *SignedRequest) RecheckAccessKey() error {
	_, err := r.loadPermanentKey()
	return err
}

// GetGrantTime returns Authenticator.GetGrantTime as of the request's arrival.
func (r *SignedRequest) GetGrantTime() time.Time {
	if getTime := r.Authenticator.GetGrantTime; getTime != nil {
		return getTime().Add(-time.Since(r.StartedAt))
	}
	return r.ReceivedAt
}

// RequirePermission requires any permission of the mask.
func (r *SignedRequest) RequirePermission(mask wire.Permission) error {
	if r.AccessKey.Permissions&mask == 0 {
		return model.ErrAccessDenied.WithMessage("The access key lacks the permission %s.", strings.Join(mask.Names(), " or "))
	}
	return nil
}

// VerifyFormSignature verifies the signature of a POST form's policy, and returns the access key that made it. The
// caller sets AccessKey once the fields have passed the policy.
func (r *SignedRequest) VerifyFormSignature(fields []model.Field) (accessKey *wire.AccessKey, err error) {
	getField := func(name string) string {
		value, _ := sigv4.FindField(fields, name)
		return value
	}
	policy, token := getField("policy"), getField(model.SessionTokenHeader)
	if id := getField("awsaccesskeyid"); id != "" {
		if accessKey, err = r.findAccessKey(id, token); err != nil {
			return nil, err
		}
		return accessKey, sigv2.VerifyText(accessKey.Secret, []byte(policy), getField("signature"))
	}
	authorization, err := sigv4.ParseFormAuthorization(fields)
	if errors.Is(err, sigv4.ErrMalformedQuery) {
		return nil, model.ErrInvalidArgument.WithMessage("%v", err)
	} else if err != nil {
		return nil, err
	}
	if accessKey, err = r.findAccessKey(authorization.AccessKeyID, token); err != nil {
		return nil, err
	}
	return accessKey, authorization.VerifyPolicy(accessKey.Secret, policy)
}
