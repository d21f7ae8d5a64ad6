package client

import (
	"errors"
	"net/http"
	"strings"
)

// isMemberUnsupported reports whether an earlier release has refused a request for its member name. Such a release always
// acts as if that member were true: 0.5.0 for "check_only", and 0.6.0 for "running".
func isMemberUnsupported(err error, name string) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.StatusCode == http.StatusBadRequest && strings.Contains(refusal.Message, `unknown field "`+name+`"`)
}
