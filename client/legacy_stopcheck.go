package client

import (
	"errors"
	"net/http"
	"strings"
)

// isCheckOnlyUnsupported reports whether a gateway of release 0.5.0 has refused SafeToStopRequest.IsCheckOnly.
// A cluster with such a gateway leases no approval, so the request without the field is equivalent.
func isCheckOnlyUnsupported(err error) bool {
	refusal, isRefusal := errors.AsType[*Error](err)
	return isRefusal && refusal.StatusCode == http.StatusBadRequest && strings.Contains(refusal.Message, `unknown field "check_only"`)
}
