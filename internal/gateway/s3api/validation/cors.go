package validation

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// Limits of a CORS configuration.
const (
	MaxCORSRuleCount     = 100
	MaxCORSDocumentBytes = 64 << 10
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

// CheckCORSRule refuses a rule that S3 refuses.
func CheckCORSRule(r *model.CORSRule) error {
	if len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 {
		return model.ErrMalformedXML.WithMessage("A CORS rule needs an AllowedOrigin and an AllowedMethod.")
	}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(corsMethods, method) {
			return model.ErrInvalidRequest.WithMessage("AllowedMethod is %q, not one of %q.", method, corsMethods)
		}
	}
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return model.ErrInvalidRequest.WithMessage("The pattern %q has more than one wildcard.", pattern)
		}
	}
	for _, name := range r.ExposeHeaders {
		if !httpguts.ValidHeaderFieldName(name) {
			return model.ErrInvalidRequest.WithMessage("ExposeHeader %q is not a header name.", name)
		}
	}
	return nil
}
