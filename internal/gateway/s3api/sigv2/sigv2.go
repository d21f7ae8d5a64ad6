// Package sigv2 verifies the presigned object URLs and POST policies of AWS
// Signature Version 2, which boto3 and the JavaScript SDK v2 generate at their
// default settings. Signed headers of that version are not supported.
//
// The string to sign joins unescaped values, so different requests could share a
// signature. Verify accepts only requests from which that string can be parsed back.
//
// docs/reference/s3-compatibility.md lists what a gateway therefore refuses. versionId is refused together with a
// response-* override, because a file name that ends in "&versionId=ID" has the same signature. Range and conditions
// apply although they are unsigned, because they can only shorten the response or refuse the request.
package sigv2

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// subresources are the supported query parameters that a signature covers.
var subresources = []string{
	"partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "tagging", "uploadId", "uploads", "versionId",
}

// Authorization is the unverified signature of a URL.
type Authorization struct {
	AccessKeyID        string
	expires, signature string
}

// ExtractAuthorization removes the signature from query, in place. It returns nil
// and query if there is none.
func ExtractAuthorization(query []sigv4.Field) (authorization *Authorization, rest []sigv4.Field) {
	if _, found := sigv4.FindField(query, "AWSAccessKeyId"); !found {
		return nil, query
	}
	authorization, rest = &Authorization{}, query[:0]
	for _, parameter := range query {
		switch parameter.Name {
		case "AWSAccessKeyId":
			authorization.AccessKeyID = parameter.Value
		case "Expires":
			authorization.expires = parameter.Value
		case "Signature":
			authorization.signature = parameter.Value
		default:
			rest = append(rest, parameter)
		}
	}
	return authorization, rest
}

// Verify returns nil or an error of package sigv4. message.Path starts with the
// bucket, also for a virtual-hosted URL. message.Query holds only parameters that
// must be signed, and those that stand for headers are in message.Headers.
func (a *Authorization) Verify(secret string, message sigv4.Message, now time.Time) error {
	expires, err := strconv.ParseUint(a.expires, 10, 63)
	if err != nil {
		return fmt.Errorf("%w: Expires %q is not a Unix time", sigv4.ErrMalformedQuery, a.expires)
	}
	if err := checkUnambiguous(message); err != nil {
		return err
	}
	text := a.formatStringToSign(message)
	defer clear(text)
	if err := VerifyText(secret, text, a.signature); err != nil {
		return err
	}
	switch remainingSeconds := int64(expires) - now.Unix(); {
	case remainingSeconds < 0:
		return sigv4.ErrExpired
	case remainingSeconds > int64((sigv4.MaxPresignedExpiry + sigv4.MaxClockSkew).Seconds()):
		return fmt.Errorf("%w: Expires is more than 7 days from now", sigv4.ErrMalformedQuery)
	}
	return nil
}

// GetExpiry returns the Unix time at which a URL that has passed Verify expires.
func (a *Authorization) GetExpiry() int64 {
	expires, _ := strconv.ParseInt(a.expires, 10, 64)
	return expires
}

// VerifyText returns sigv4.ErrSignatureMismatch unless signature is that of text.
func VerifyText(secret string, text []byte, signature string) error {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write(text)
	isValid := hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature))
	wipe.Hash(mac)
	if !isValid {
		return sigv4.ErrSignatureMismatch
	}
	return nil
}

// CoversHeader reports whether a signature covers the header called name, which is in lower case.
func CoversHeader(name string) bool {
	return strings.HasPrefix(name, "x-amz-") || name == "content-md5" || name == "content-type"
}

// checkUnambiguous refuses a request in which one field could contain another: a
// line break in any field, a repeated field, or a parameter within a parameter.
func checkUnambiguous(message sigv4.Message) error {
	headers := sigv4.SortFields(nil, message.Headers)
	for _, header := range headers {
		if !CoversHeader(header.Name) {
			continue
		}
		isRepeated := len(headers.FindAll(header.Name)) > 1
		isPadded := strings.TrimSpace(header.Value) != strings.Trim(header.Value, " \t") // The signature omits the padding.
		if isRepeated || isPadded || !httpguts.ValidHeaderFieldName(header.Name) || !httpguts.ValidHeaderFieldValue(header.Value) {
			return fmt.Errorf("%w: the header %.64q is repeated or invalid", sigv4.ErrSignatureMismatch, header.Name)
		}
	}
	// An override often holds a file name from the client. The signature of "NAME&versionId=ID" is that of both parameters.
	_, hasVersion := sigv4.FindField(message.Query, "versionId")
	for _, parameter := range message.Query {
		if hasVersion && strings.HasPrefix(parameter.Name, "response-") {
			return fmt.Errorf("%w: Signature Version 2 cannot separate versionId from the value of %.64s; use Signature Version 4",
				sigv4.ErrSignatureMismatch, parameter.Name)
		}
		if !slices.Contains(subresources, parameter.Name) {
			return fmt.Errorf("%w: Signature Version 2 does not cover the parameter %.64q", sigv4.ErrSignatureMismatch, parameter.Name)
		}
		if !httpguts.ValidHeaderFieldValue(parameter.Value) || containsSubresource(parameter.Value) {
			return fmt.Errorf("%w: the parameter %s contains a line break or another parameter", sigv4.ErrSignatureMismatch, parameter.Name)
		}
	}
	return nil
}

func containsSubresource(value string) bool {
	_, rest, _ := strings.Cut(value, "&")
	for piece := range strings.SplitSeq(rest, "&") {
		if name, _, _ := strings.Cut(piece, "="); slices.Contains(subresources, name) {
			return true
		}
	}
	return false
}

func (a *Authorization) formatStringToSign(message sigv4.Message) (text []byte) {
	addPieces := func(pieces ...string) {
		for _, piece := range pieces {
			text = wipe.Append(text, piece)
		}
	}
	contentMD5, _ := sigv4.FindField(message.Headers, "content-md5")
	contentType, _ := sigv4.FindField(message.Headers, "content-type")
	addPieces(message.Method, "\n", contentMD5, "\n", contentType, "\n", a.expires, "\n")
	for _, header := range sigv4.SortFields(nil, message.Headers) {
		if strings.HasPrefix(header.Name, "x-amz-") {
			addPieces(header.Name, ":", strings.TrimSpace(header.Value), "\n")
		}
	}
	text = sigv4.AppendEscapedPath(wipe.Grow(text, sigv4.MaxEscapedBytes*len(message.Path)), message.Path)
	separator := "?"
	for _, parameter := range sigv4.SortFields(nil, message.Query) {
		addPieces(separator, parameter.Name)
		if parameter.Value != "" {
			addPieces("=", parameter.Value)
		}
		separator = "&"
	}
	return text
}
