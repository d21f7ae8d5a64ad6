package sigv4

import (
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// The limits on the age of a signature.
const (
	MaxClockSkew       = 15 * time.Minute
	MaxPresignedExpiry = 7 * 24 * time.Hour
)

const signatureParameter = "X-Amz-Signature"

// Reasons to refuse a request.
var (
	ErrUnsigned             = errors.New("the request is not signed")
	ErrUnsupportedAlgorithm = errors.New("the only supported signature algorithm is " + algorithm)
	ErrMalformedHeader      = errors.New("the Authorization header is malformed")
	ErrMalformedQuery       = errors.New("the authorization query parameters are malformed")
	ErrMissingDate          = errors.New("the request has no valid X-Amz-Date or Date header")
	ErrClockSkew            = errors.New("the request time differs from the server's by more than 15 minutes")
	ErrExpired              = errors.New("request has expired")
	ErrUnsignedHeader       = errors.New("a header that must be signed is not")
	ErrSignatureMismatch    = errors.New("the signature does not match the request and the secret key")
)

// Authorization is the unverified signature of a request. Its strings alias the
// request's.
type Authorization struct {
	AccessKeyID string
	// Presigned reports that the signature is in the query.
	Presigned bool
	// ExpiresAt is when a presigned request expires, in Unix seconds.
	ExpiresAt int64
	// Service is ServiceS3, ServiceSTS or ServiceKMS.
	Service string

	scope, signedHeaders, timestamp string
	signature                       signature
	// key is set once the signature is verified.
	key *signingKey
}

// ParseAuthorization extracts the signature from the Authorization header or the
// query, and checks that it is valid at now.
func ParseAuthorization(headers, query []Field, now time.Time) (Authorization, error) {
	header, hasHeader := FindField(headers, "authorization")
	_, isPresigned := FindField(query, "X-Amz-Algorithm")
	switch {
	case hasHeader && isPresigned:
		return Authorization{}, fmt.Errorf("%w: the request also has an Authorization header", ErrMalformedQuery)
	case hasHeader:
		return parseHeader(header, headers, now)
	case isPresigned:
		return parseQuery(query, now)
	}
	return Authorization{}, ErrUnsigned
}

func parseHeader(header string, headers []Field, now time.Time) (Authorization, error) {
	var parsed Authorization
	components, ok := strings.CutPrefix(header, algorithm+" ")
	if !ok {
		return parsed, ErrUnsupportedAlgorithm
	}
	var credential, signatureText string
	for component := range strings.SplitSeq(components, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(component), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			parsed.signedHeaders = value
		case "Signature":
			signatureText = value
		default:
			return parsed, fmt.Errorf("%w: unknown component %q", ErrMalformedHeader, name)
		}
	}
	signedAt, err := parsed.setTimeFromHeaders(headers)
	if err != nil {
		return parsed, ErrMissingDate
	}
	if err := parsed.setComponents(credential, signatureText); err != nil {
		return parsed, fmt.Errorf("%w: %w", ErrMalformedHeader, err)
	}
	if now.Sub(signedAt).Abs() > MaxClockSkew {
		return parsed, ErrClockSkew
	}
	return parsed, nil
}

func (a *Authorization) setTimeFromHeaders(headers []Field) (time.Time, error) {
	var found bool
	if a.timestamp, found = FindField(headers, "x-amz-date"); !found {
		a.timestamp, _ = FindField(headers, "date")
		if date, err := http.ParseTime(a.timestamp); err == nil {
			a.timestamp = date.Format(timeLayout)
		}
	}
	return parseTimestamp(a.timestamp)
}

func parseQuery(query []Field, now time.Time) (Authorization, error) {
	getParameter := func(name string) string {
		value, _ := FindField(query, name)
		return value
	}
	parsed := Authorization{
		Presigned:     true,
		signedHeaders: getParameter("X-Amz-SignedHeaders"),
		timestamp:     getParameter("X-Amz-Date"),
	}
	if getParameter("X-Amz-Algorithm") != algorithm {
		return parsed, ErrUnsupportedAlgorithm
	}
	signedAt, err := parseTimestamp(parsed.timestamp)
	if err != nil {
		return parsed, fmt.Errorf("%w: X-Amz-Date %q is not of the form %s", ErrMalformedQuery, parsed.timestamp, timeLayout)
	}
	if err := parsed.setComponents(getParameter("X-Amz-Credential"), getParameter(signatureParameter)); err != nil {
		return parsed, fmt.Errorf("%w: %w", ErrMalformedQuery, err)
	}
	seconds, err := strconv.ParseUint(getParameter("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(seconds) * time.Second
	parsed.ExpiresAt = signedAt.Add(expiry).Unix()
	switch age := now.Sub(signedAt); {
	case err != nil || expiry > MaxPresignedExpiry:
		return parsed, fmt.Errorf("%w: X-Amz-Expires must be from 0 to %.0f", ErrMalformedQuery, MaxPresignedExpiry.Seconds())
	case age < -MaxClockSkew:
		return parsed, ErrClockSkew
	case age > expiry:
		return parsed, ErrExpired
	}
	return parsed, nil
}

// setComponents requires that a.timestamp is valid.
func (a *Authorization) setComponents(credential, signatureText string) error {
	a.AccessKeyID, a.scope, _ = strings.Cut(credential, "/")
	scope, hasSuffix := strings.CutSuffix(a.scope, scopeSuffix)
	date, regionAndService, _ := strings.Cut(scope, "/")
	_, a.Service, _ = strings.Cut(regionAndService, "/")
	switch {
	case a.AccessKeyID == "" || !hasSuffix || a.Service != ServiceS3 && a.Service != ServiceSTS && a.Service != ServiceKMS:
		return fmt.Errorf("credential %q is not of the form KEY/DATE/REGION/%s%s", credential, ServiceS3, scopeSuffix)
	case date != a.timestamp[:dateLength]:
		return fmt.Errorf("credential date %q is not the date of the request time %s", date, a.timestamp)
	case a.signedHeaders == "" || signatureText == "":
		return errors.New("the signed headers or the signature are missing")
	}
	a.signature = parseSignature(signatureText)
	return nil
}

// Verifier verifies signatures and caches their signing keys. Its zero value is
// ready, and it is safe for concurrent use.
type Verifier struct {
	// keys is a direct-mapped cache. Only a valid signature replaces an entry.
	keys [4096]atomic.Pointer[cachedKey]
}

type cachedKey struct {
	secret string
	key    *signingKey
}

var cacheSeed = maphash.MakeSeed()

// Verify returns nil if authorization is the signature of message under secret,
// and covers the host and every x-amz-* header.
func (v *Verifier) Verify(authorization *Authorization, secret string, message Message) error {
	var storage [typicalFieldCount]string
	signedNames := storage[:0]
	for name := range strings.SplitSeq(authorization.signedHeaders, ";") {
		signedNames = append(signedNames, name)
	}
	slices.Sort(signedNames)
	if err := checkCoverage(message.Headers, signedNames); err != nil {
		return err
	}
	if authorization.Presigned {
		return v.verifyPresigned(authorization, secret, message, signedNames)
	}
	return v.compareSignature(authorization, secret, &message)
}

func (v *Verifier) verifyPresigned(authorization *Authorization, secret string, message Message, signedNames []string) error {
	var storage [typicalFieldCount]Field
	signed := Message{Method: message.Method, Path: message.Path, PayloadHash: message.PayloadHash}
	signed.Query = slices.DeleteFunc(append(storage[:0], message.Query...), func(parameter Field) bool {
		return parameter.Name == signatureParameter
	})
	signed.Headers = addSignedParameters(message.Headers, signed.Query, signedNames)
	return v.compareSignature(authorization, secret, &signed)
}

func (v *Verifier) compareSignature(authorization *Authorization, secret string, message *Message) error {
	cacheHash := maphash.String(cacheSeed, authorization.AccessKeyID) ^ maphash.String(cacheSeed, authorization.scope)
	slot := &v.keys[cacheHash%uint64(len(v.keys))]
	entry := slot.Load()
	isCached := entry != nil && entry.secret == secret && entry.key.scope == authorization.scope
	if !isCached {
		entry = &cachedKey{secret: secret, key: newSigningKey(secret, authorization.scope)}
	}
	if !entry.key.signMessage(message, authorization.signedHeaders, authorization.timestamp).equals(authorization.signature) {
		return ErrSignatureMismatch
	}
	if !isCached {
		slot.Store(entry)
	}
	authorization.key = entry.key
	return nil
}

// addSignedParameters lets a parameter stand in for a signed header that was not sent.
// The JavaScript SDK v2 signs a value as both.
func addSignedParameters(headers, query []Field, signedNames []string) []Field {
	var storage [typicalFieldCount]Field
	sent := SortFields(storage[:], headers)
	if !slices.ContainsFunc(signedNames, func(name string) bool { return len(sent.FindAll(name)) == 0 }) {
		return headers
	}
	headers = slices.Clip(headers)
	isAdded := map[string]bool{}
	for _, parameter := range query {
		if name := strings.ToLower(parameter.Name); containsName(signedNames, name) && !isAdded[name] && len(sent.FindAll(name)) == 0 {
			headers, isAdded[name] = append(headers, Field{name, parameter.Value}), true
		}
	}
	return headers
}

// checkCoverage requires that signedNames is sorted.
func checkCoverage(headers []Field, signedNames []string) error {
	if !containsName(signedNames, "host") {
		return fmt.Errorf("%w: host", ErrUnsignedHeader)
	}
	// Each repetition would copy the header's value into the canonical request again.
	for index, name := range signedNames[1:] {
		if name == signedNames[index] {
			return fmt.Errorf("%w: the signed header %.64q is repeated", ErrMalformedHeader, name)
		}
	}
	for _, header := range headers {
		// The string to sign always includes the payload hash and the time.
		isExempt := header.Name == "x-amz-content-sha256" || header.Name == "x-amz-date"
		if !isExempt && strings.HasPrefix(header.Name, "x-amz-") && !containsName(signedNames, header.Name) {
			return fmt.Errorf("%w: %s", ErrUnsignedHeader, header.Name)
		}
	}
	return nil
}

// SignsHeader reports whether the signature covers the header with the lowercase name.
func (a *Authorization) SignsHeader(name string) bool {
	return slices.Contains(strings.Split(a.signedHeaders, ";"), name)
}

func containsName(sortedNames []string, name string) bool {
	_, found := slices.BinarySearch(sortedNames, name)
	return found
}
