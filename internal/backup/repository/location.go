package repository

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
)

var errLocationSyntax = fmt.Errorf(
	"repository URL must have the form s3://BUCKET[/PREFIX]?endpoint=http[s]://HOST[:PORT][&region=REGION]: %w", wire.ErrInvalid)

// bucketLocation is a parsed repository URL.
type bucketLocation struct {
	name string
	// keyPrefix is empty or ends with a slash.
	keyPrefix string
	endpoint  *url.URL
	region    string
}

func parseBucketLocation(location string) (bucketLocation, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.User != nil {
		return bucketLocation{}, errLocationSyntax
	}
	endpoint, err := url.Parse(parsed.Query().Get("endpoint"))
	if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
		return bucketLocation{}, errLocationSyntax
	}
	keyPrefix := strings.TrimPrefix(strings.Trim(parsed.Path, "/")+"/", "/")
	return bucketLocation{name: parsed.Host, keyPrefix: keyPrefix, endpoint: endpoint, region: parsed.Query().Get("region")}, nil
}

// CheckNewLocation refuses a URL that is malformed or has a part that requests would omit. Open still ignores
// such parts, because the location that a cluster was created with cannot be corrected, and holds its key archive.
func CheckNewLocation(location string) error {
	if IsDirectory(location) {
		return nil
	}
	parsed, err := parseBucketLocation(location)
	if err != nil {
		return err
	}
	if endpoint := parsed.endpoint; strings.Trim(endpoint.Path, "/") != "" {
		return fmt.Errorf("the endpoint has the path %q, which is not supported: %w", endpoint.Path, errLocationSyntax)
	} else if endpoint.User != nil || endpoint.RawQuery != "" || strings.Contains(location, "#") || endpoint.Fragment != "" {
		return fmt.Errorf("the URL has credentials, a second query or a fragment: %w", errLocationSyntax)
	}
	_, rawQuery, _ := strings.Cut(location, "?")
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return fmt.Errorf("%w: %w", err, errLocationSyntax)
	}
	for name, values := range query {
		if (name != "endpoint" && name != "region") || len(values) > 1 {
			return fmt.Errorf("parameter %q is unknown or repeated: %w", name, errLocationSyntax)
		}
	}
	return nil
}
