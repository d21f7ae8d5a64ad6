package s3api

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/textproto"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

// authenticateOperation refuses temporary credentials for another bucket at once, so
// that they cause no key lookup for it.
func (x *exchange) authenticateOperation() error {
	authenticate := x.authenticate
	if x.operationName == postObjectOperationName {
		authenticate = x.authenticateForm
	}
	if err := authenticate(); err != nil {
		return err
	}
	if isPresigned := x.legacyAuthorization != nil || x.authorization.Presigned || x.form != nil; isPresigned && x.isMigration {
		return model.ErrAccessDenied.WithMessage("A presigned request must not have the header %s.", adminapi.MigrationHeader)
	}
	return x.checkScope(temporary.LocateBucket, model.ObjectRef{Bucket: x.bucket})
}

// authenticatePermanentKey is authenticate for a request that temporary credentials
// may not make.
func (x *exchange) authenticatePermanentKey() error {
	if err := x.authenticate(); err != nil || x.session == nil {
		return err
	}
	return errOutsideScope
}

// authenticate verifies the signature, and sets x.accessKey and x.payloadHash.
// The body is verified against the hash later, while it is read.
func (x *exchange) authenticate() (err error) {
	if x.legacyAuthorization != nil {
		return x.authenticateLegacyURL()
	}
	now := x.receivedAt
	if x.getHeader("authorization") == "" {
		now = x.getGrantTime()
	}
	if x.authorization, err = sigv4.ParseAuthorization(x.request.Headers, x.query, now); err != nil {
		return err
	}
	if x.authorization.IsForSTS && x.operationName != assumeRoleOperationName {
		return fmt.Errorf("%w: the credential names the service sts, not s3", sigv4.ErrMalformedHeader)
	}
	accessKey, err := x.findAccessKey(x.authorization.AccessKeyID, x.findSessionToken())
	if err != nil {
		return err
	}
	if x.payloadHash, err = x.findPayloadHash(); err != nil {
		return err
	}
	message := sigv4.Message{Method: x.request.Method, Path: x.path, Query: x.query, Headers: x.request.Headers, PayloadHash: x.payloadHash}
	if err := x.handler.verifier.Verify(&x.authorization, accessKey.Secret, message); err != nil {
		return err
	}
	x.accessKey = accessKey
	return x.addQueryHeaders()
}

// authenticateLegacyURL moves parameters into headers first, because Signature
// Version 2 signs them as headers.
func (x *exchange) authenticateLegacyURL() error {
	accessKey, err := x.findAccessKey(x.legacyAuthorization.AccessKeyID, x.findSessionToken())
	if err != nil {
		return err
	}
	message := sigv4.Message{Method: x.request.Method, Path: x.request.Arena.Concatenate("/", x.bucket, "/", x.key), Headers: x.request.Headers}
	isSent := map[model.Field]bool{}
	for _, header := range x.request.Headers {
		isSent[header] = true
	}
	for index, parameter := range x.query {
		if isHeaderParameter(parameter.Name) {
			x.query[index].Value = textproto.TrimString(parameter.Value) // The signature omits the padding.
		}
		header := model.Field{Name: strings.ToLower(parameter.Name), Value: x.query[index].Value}
		switch {
		case !isHeaderParameter(parameter.Name):
			message.Query = append(message.Query, parameter)
		case !isSent[header]:
			message.Headers = append(message.Headers, header)
		}
	}
	if err := x.legacyAuthorization.Verify(accessKey.Secret, message, x.getGrantTime()); err != nil {
		return err
	}
	x.accessKey, x.payloadHash = accessKey, sigv4.UnsignedPayload
	return x.addQueryHeaders()
}

// removeUnsignedMetadata keeps the holder of a SigV2 URL from choosing stored headers that its signature cannot cover.
func (x *exchange) removeUnsignedMetadata() error {
	// Without its encoding, the content would be misread.
	if x.getHeader("content-encoding") != "" {
		return model.ErrAccessDenied.WithMessage("Signature Version 2 does not cover Content-Encoding. Presign the URL with Signature Version 4.")
	}
	x.request.Headers = slices.DeleteFunc(x.request.Headers, func(header model.Field) bool {
		return isStoredHeader(header.Name) && !sigv2.CoversHeader(header.Name)
	})
	return nil
}

// getGrantTime returns Config.GetGrantTime as of the request's arrival.
func (x *exchange) getGrantTime() time.Time {
	if getTime := x.handler.config.GetGrantTime; getTime != nil {
		return getTime().Add(-time.Since(x.startedAt))
	}
	return x.receivedAt
}

func (x *exchange) findSessionToken() string {
	return cmp.Or(x.getHeader(sessionTokenHeader), x.getParameter("X-Amz-Security-Token"), x.getParameter(sessionTokenHeader))
}

func (x *exchange) findAccessKey(id, sessionToken string) (*wire.AccessKey, error) {
	if sessionToken != "" {
		return x.findSessionKey(id, sessionToken)
	}
	x.permanentKeyID = id
	accessKey, err := x.backend.GetAccessKey(x.ctx, id)
	if errors.Is(err, wire.ErrNotFound) {
		return nil, model.ErrInvalidAccessKey
	}
	return accessKey, err
}

// recheckAccessKey fails if the request's key was revoked while the request waited, as it does for its body.
func (x *exchange) recheckAccessKey() error {
	_, err := x.findAccessKey(x.permanentKeyID, "")
	return err
}

func (x *exchange) findPayloadHash() (string, error) {
	declared := x.getHeader("x-amz-content-sha256")
	if x.authorization.Presigned {
		return cmp.Or(x.getParameter("X-Amz-Content-Sha256"), declared, sigv4.UnsignedPayload), nil
	}
	if declared != "" {
		return declared, nil
	}
	// General-purpose SigV4 clients sign the body's hash without declaring it.
	if err := x.bufferDocument(); err != nil {
		return "", err
	}
	return sigv4.HashPayload(x.body.bytes), nil
}

// isHeaderParameter reports whether a query parameter stands for a header.
// Presigners move headers into the query, so that the URL is all that a browser needs.
func isHeaderParameter(name string) bool {
	switch name = strings.ToLower(name); name {
	case "cache-control", "content-disposition", "content-encoding", "content-language", "content-md5", "content-type",
		"if-match", "if-modified-since", "if-none-match", "if-unmodified-since", "range":
		return true
	}
	return strings.HasPrefix(name, amzPrefix)
}

func isSignatureField(name string) bool {
	switch name {
	case "x-amz-algorithm", "x-amz-content-sha256", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signature", "x-amz-signedheaders", sessionTokenHeader:
		return true
	}
	return false
}

// isChecksumPlaceholder reports whether parameter is the checksum of an empty body, with
// which some SDKs presign a PUT because they do not see the real body.
func isChecksumPlaceholder(parameter model.Field) bool {
	algorithm := checksum.FindByHeader(parameter.Name)
	return algorithm != nil && parameter.Value == base64.StdEncoding.EncodeToString(algorithm.NewHash().Sum(nil))
}

// addQueryHeaders turns parameters into the headers that they stand for. They
// replace a standard header, which the signature need not cover.
func (x *exchange) addQueryHeaders() error {
	if len(x.query) == 0 {
		return nil
	}
	sentIndexes := map[string]int{}
	for index, header := range slices.Backward(x.request.Headers) {
		sentIndexes[header.Name] = index
	}
	for _, parameter := range x.query {
		parameter.Name = strings.ToLower(parameter.Name)
		if isSignatureField(parameter.Name) || !isHeaderParameter(parameter.Name) || isChecksumPlaceholder(parameter) || parameter.Name == "x-amz-sdk-checksum-algorithm" {
			continue
		}
		if !httpguts.ValidHeaderFieldName(parameter.Name) || !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return model.ErrInvalidArgument.WithMessage("The parameter %q is not valid as a header.", parameter.Name)
		}
		switch index, isSent := sentIndexes[parameter.Name]; {
		case isSent && !strings.HasPrefix(parameter.Name, amzPrefix):
			x.request.Headers[index] = parameter
		case !isSent || x.request.Headers[index] != parameter:
			x.request.Headers = append(x.request.Headers, parameter)
		}
	}
	return nil
}

// requirePermission requires any permission of the mask.
func (x *exchange) requirePermission(mask wire.Permission) error {
	if x.accessKey.Permissions&mask == 0 {
		return model.ErrAccessDenied.WithMessage("The access key lacks the permission %s.", strings.Join(mask.Names(), " or "))
	}
	return nil
}
