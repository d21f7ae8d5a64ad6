package s3api

import (
	"net/url"
	"strings"
	"unicode/utf8"
)

const maxKeyBytes = 1024

// target is the decoded URL of a request. Its strings alias no reused buffer.
type target struct {
	path        string
	query       []Field
	bucket, key string
	// isVirtualHosted reports that the bucket comes from the host.
	isVirtualHosted bool
}

// parseTarget decodes rawTarget. domains is sorted longest first.
func parseTarget(rawTarget, host string, domains []string) (parsed target, err error) {
	if !strings.HasPrefix(rawTarget, "/") {
		absolute, err := url.Parse(rawTarget)
		if err != nil || absolute.Host == "" {
			return parsed, errInvalidURI
		}
		rawTarget = absolute.RequestURI()
	}
	rawPath, rawQuery, _ := strings.Cut(strings.Clone(rawTarget), "?")
	if parsed.path, err = url.PathUnescape(rawPath); err != nil || !utf8.ValidString(parsed.path) {
		return parsed, errInvalidURI
	}
	if parsed.query, err = parseQuery(rawQuery); err != nil {
		return parsed, err
	}
	if parsed.bucket, parsed.isVirtualHosted = findHostBucket(host, domains); parsed.isVirtualHosted {
		parsed.key = parsed.path[1:]
	} else {
		parsed.bucket, parsed.key, _ = strings.Cut(parsed.path[1:], "/")
	}
	return parsed, nil
}

// parseQuery keeps the order of the parameters, and unlike url.ParseQuery
// accepts semicolons in them.
func parseQuery(rawQuery string) ([]Field, error) {
	var query []Field
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if nameErr != nil || valueErr != nil || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return nil, errInvalidURI
		}
		query = append(query, Field{Name: name, Value: value})
	}
	return query, nil
}

func findHostBucket(host string, domains []string) (bucket string, found bool) {
	hostname, _, _ := strings.Cut(host, ":")
	hostname = strings.ToLower(hostname)
	for _, domain := range domains {
		label, hasDomain := strings.CutSuffix(hostname, domain)
		if hasDomain && label == "" {
			break
		}
		if bucket, hasDot := strings.CutSuffix(label, "."); hasDomain && hasDot {
			return strings.Clone(bucket), true
		}
	}
	return "", false
}

func validateNames(bucket, key string) error {
	switch {
	case !IsValidBucketName(bucket):
		return errInvalidBucketName
	case len(key) > maxKeyBytes:
		return errKeyTooLong
	}
	return nil
}

// IsValidBucketName reports whether name is a user ID: 1 to 63 characters of
// a-z, 0-9, '.', '_' and '-', starting with a letter or digit.
func IsValidBucketName(name string) bool {
	const maxBucketNameLength = 63
	for index := range len(name) {
		switch character := name[index]; {
		case character >= 'a' && character <= 'z', character >= '0' && character <= '9':
		case index > 0 && (character == '.' || character == '_' || character == '-'):
		default:
			return false
		}
	}
	return name != "" && len(name) <= maxBucketNameLength
}
