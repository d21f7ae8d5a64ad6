package adminapi

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/url"
	"strconv"
	"time"
)

// DefaultTraceLimit and MaxTraceLimit apply to TraceQuery.Limit.
const (
	DefaultTraceLimit = 100
	MaxTraceLimit     = 10_000
)

// TraceParameters are the query parameters of GET traces.
var TraceParameters = []string{"slower-than", "errors", "user", "request-id", "max-age", "limit"}

// TraceQuery selects the traces that match all of its fields. A zero field matches every trace.
type TraceQuery struct {
	SlowerThan time.Duration
	// OnlyErrors selects the requests with a status of 400 or more.
	OnlyErrors bool
	UserID     string
	RequestID  string
	// MaxAge selects the requests that ended at most that long ago.
	MaxAge time.Duration
	// Limit is the number of the latest traces to return. Zero selects DefaultTraceLimit.
	Limit int
}

// Validate returns an error that names the first invalid field.
func (q TraceQuery) Validate() error {
	const requestIDBytes = 8
	switch id, err := hex.DecodeString(q.RequestID); {
	case q.RequestID != "" && (err != nil || len(id) != requestIDBytes):
		return fmt.Errorf("request-id is %.64q, expected the %d hexadecimal digits of x-amz-request-id", q.RequestID, 2*requestIDBytes)
	case q.SlowerThan < 0 || q.MaxAge < 0:
		return fmt.Errorf("slower-than is %s and max-age is %s, but neither may be negative", q.SlowerThan, q.MaxAge)
	case q.Limit < 0 || q.Limit > MaxTraceLimit:
		return fmt.Errorf("limit is %d, expected 1 to %d", q.Limit, MaxTraceLimit)
	case q.UserID != "":
		return ValidateUserID(q.UserID)
	}
	return nil
}

// Encode returns the parameters that ParseTraceQuery reads.
func (q TraceQuery) Encode() url.Values {
	return url.Values{
		"slower-than": {q.SlowerThan.String()}, "errors": {strconv.FormatBool(q.OnlyErrors)}, "user": {q.UserID},
		"request-id": {q.RequestID}, "max-age": {q.MaxAge.String()}, "limit": {strconv.Itoa(q.Limit)},
	}
}

// ParseTraceQuery decodes and validates the parameters of GET traces.
func ParseTraceQuery(values url.Values) (query TraceQuery, err error) {
	query.UserID, query.RequestID = values.Get("user"), values.Get("request-id")
	for name, duration := range map[string]*time.Duration{"slower-than": &query.SlowerThan, "max-age": &query.MaxAge} {
		if *duration, err = time.ParseDuration(cmp.Or(values.Get(name), "0")); err != nil {
			return query, fmt.Errorf("%s is %.64q, expected a duration such as 250ms", name, values.Get(name))
		}
	}
	if query.OnlyErrors, err = strconv.ParseBool(cmp.Or(values.Get("errors"), strconv.FormatBool(values.Has("errors")))); err != nil {
		return query, fmt.Errorf("errors is %.64q, expected true or false", values.Get("errors"))
	}
	if query.Limit, err = strconv.Atoi(cmp.Or(values.Get("limit"), "0")); err != nil {
		return query, fmt.Errorf("limit is %.64q, expected 1 to %d", values.Get("limit"), MaxTraceLimit)
	}
	return query, query.Validate()
}
