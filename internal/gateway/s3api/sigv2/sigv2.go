// Package sigv2 verifies presigned object URLs of AWS Signature Version 2, which
// boto3 generates at its default settings. Signed headers of that version are
// not supported.
package sigv2

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/sigv4"
)

// Authorization is the unverified signature of a URL.
type Authorization struct {
	AccessKeyID        string
	expires, signature string
}

// ExtractAuthorization separates the signature from the other parameters. It
// returns nil and query if there is none.
func ExtractAuthorization(query []sigv4.Field) (authorization *Authorization, rest []sigv4.Field) {
	if _, found := sigv4.FindField(query, "AWSAccessKeyId"); !found {
		return nil, query
	}
	authorization = &Authorization{}
	for _, parameter := range query {
		switch parameter.Name {
		case "AWSAccessKeyId":
			authorization.AccessKeyID = parameter.Value
		case "Expires":
			authorization.expires = parameter.Value
		case "Signature":
			authorization.signature = parameter.Value
		case "content-type", "content-md5": // Copies of signed headers, which must be sent too.
		default:
			rest = append(rest, parameter)
		}
	}
	return authorization, rest
}

// Verify returns nil or an error of package sigv4. message.Path starts with the
// bucket, also for a virtual-hosted URL, and message.Query is the rest from
// ExtractAuthorization, all of which must be signed.
func (a *Authorization) Verify(secret string, message sigv4.Message, now time.Time) error {
	expires, err := strconv.ParseInt(a.expires, 10, 64)
	if err != nil {
		return fmt.Errorf("%w: Expires %q is not a Unix time", sigv4.ErrMalformedQuery, a.expires)
	}
	if now.Unix() > expires {
		return sigv4.ErrExpired
	}
	for _, parameter := range message.Query {
		// Values are signed unescaped, so one could absorb the parameter after it.
		if strings.Contains(parameter.Value, "&versionId=") {
			return sigv4.ErrSignatureMismatch
		}
	}
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(a.formatStringToSign(message)))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(a.signature)) {
		return sigv4.ErrSignatureMismatch
	}
	return nil
}

func (a *Authorization) formatStringToSign(message sigv4.Message) string {
	contentMD5, _ := sigv4.FindField(message.Headers, "content-md5")
	contentType, _ := sigv4.FindField(message.Headers, "content-type")
	lines := []string{message.Method, contentMD5, contentType, a.expires}

	amzValues := map[string][]string{}
	var subresources []string
	for index, field := range slices.Concat(message.Headers, message.Query) {
		switch name := strings.ToLower(field.Name); {
		case strings.HasPrefix(name, "x-amz-"):
			amzValues[name] = append(amzValues[name], strings.TrimSpace(field.Value))
		case index < len(message.Headers):
		case field.Value == "":
			subresources = append(subresources, field.Name)
		default:
			subresources = append(subresources, field.Name+"="+field.Value)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(amzValues)) {
		lines = append(lines, name+":"+strings.Join(amzValues[name], ","))
	}
	resource := string(sigv4.AppendEscapedPath(nil, message.Path))
	if len(subresources) > 0 {
		slices.Sort(subresources)
		resource += "?" + strings.Join(subresources, "&")
	}
	return strings.Join(append(lines, resource), "\n")
}
