package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

var errKeyNotCached = errors.New("the user's key is not cached")

// corsRequest is what a CORS rule must allow. origin and headerNames are in lower case.
type corsRequest struct {
	origin, method string
	headerNames    []string
}

// newCORSRequest takes headerNames as a comma-separated list.
func newCORSRequest(origin, method, headerNames string) corsRequest {
	request := corsRequest{origin: strings.ToLower(origin), method: method}
	for name := range strings.SplitSeq(strings.ToLower(headerNames), ",") {
		if name = strings.TrimSpace(name); name != "" {
			request.headerNames = append(request.headerNames, name)
		}
	}
	return request
}

func (r corsRequest) isAllowedBy(rule model.CORSRule) bool {
	return slices.Contains(rule.AllowedMethods, r.method) && matchesAnyPattern(rule.AllowedOrigins, r.origin) &&
		!slices.ContainsFunc(r.headerNames, func(name string) bool { return !matchesAnyPattern(rule.AllowedHeaders, name) })
}

// matchesAnyPattern takes text in lower case. A pattern has any case, and at most one "*".
func matchesAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

// getCORSRules returns the rules for an authenticated request.
func (x *exchange) getCORSRules() ([]model.CORSRule, error) {
	if err := x.enterQueue(x.handler.requests); err != nil {
		return nil, err
	}
	defer x.leaveQueue()
	config, err := x.backend.GetBucketConfig(x.Context, x.Bucket)
	return config.CORS, err
}

// peekCORSRules returns the rules for an unauthenticated request, or the default
// rules and errKeyNotCached.
func (x *exchange) peekCORSRules() ([]model.CORSRule, error) {
	if err := x.enterQueue(x.handler.anonymousReads); err != nil {
		return nil, err
	}
	defer x.leaveQueue()
	config, isCached, err := x.backend.PeekBucketConfig(x.Context, x.Bucket)
	if !isCached {
		return x.backend.GetBucketDefaults().CORS, errKeyNotCached
	}
	return config.CORS, err
}

// findPreflightRules may ask the key service, at a fixed low rate, because a
// preflight is never signed.
func (x *exchange) findPreflightRules(isAllowedBy func(model.CORSRule) bool) ([]model.CORSRule, error) {
	rules, err := x.peekCORSRules()
	switch {
	case !errors.Is(err, errKeyNotCached), slices.ContainsFunc(rules, isAllowedBy):
		return rules, err
	case !x.handler.anonymousLookups.Allow():
		return nil, model.ErrSlowDown
	}
	config, err := x.backend.FetchBucketConfig(x.Context, x.Bucket)
	return config.CORS, err
}

// applyCORSRule adds the headers of the first rule that allows the request. It does
// not reveal whether the user exists.
func (x *exchange) applyCORSRule(getRules func() ([]model.CORSRule, error), origin, method, headerNames string) error {
	if model.IndexField(x.response.Headers, "Vary") < 0 {
		x.response.AddHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	}
	var rules []model.CORSRule
	var err error = model.ErrNoSuchBucket
	if validation.IsValidBucketName(x.Bucket) {
		rules, err = getRules()
	}
	if errors.Is(err, model.ErrNoSuchBucket) || errors.Is(err, wire.ErrErased) {
		rules = x.backend.GetBucketDefaults().CORS
	} else if err != nil && !errors.Is(err, errKeyNotCached) {
		return err
	}
	index := slices.IndexFunc(rules, newCORSRequest(origin, method, headerNames).isAllowedBy)
	if index < 0 {
		return model.ErrOriginForbidden
	}
	rule := rules[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		origin = "*"
	} else {
		x.response.AddHeader("Access-Control-Allow-Credentials", "true")
	}
	x.response.AddHeader("Access-Control-Allow-Origin", origin)
	x.response.AddHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	x.addOptionalHeader("Access-Control-Allow-Headers", headerNames)
	x.addOptionalHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	if rule.MaxAgeSeconds != nil {
		x.response.AddHeader("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
	return nil
}

// addCORSHeaders serves an authenticated request, which proceeds either way: it is the browser that enforces CORS.
func (x *exchange) addCORSHeaders() {
	if origin := x.GetHeader("origin"); origin != "" {
		err := x.applyCORSRule(x.getCORSRules, origin, x.HTTP.Method, "")
		x.isCORSDecided = err == nil || errors.Is(err, model.ErrOriginForbidden)
	}
}

// addRefusalCORSHeaders lets a page read a refusal that preceded addCORSHeaders, or whose cause also kept that from reading
// the rules. Without the headers, a browser reports an expired URL or a 503 as a network error.
func (x *exchange) addRefusalCORSHeaders(failure *model.Error) {
	origin, method := x.GetHeader("origin"), x.HTTP.Method
	if origin == "" || x.isCORSDecided || method == http.MethodOptions {
		return
	}
	areRulesKnown := false
	err := x.applyCORSRule(func() ([]model.CORSRule, error) {
		// A 503 causes no further read, since the gateway or the partition is overloaded or unavailable.
		if failure.Status != http.StatusServiceUnavailable && x.AccessKey == nil {
			if rules, err := x.peekCORSRules(); err == nil {
				areRulesKnown = true
				return rules, nil
			}
		}
		return x.backend.GetBucketDefaults().CORS, nil
	}, origin, method, "")
	// The bucket may have rules that allow the origin. A refusal holds none of the user's data, and "*" admits no cookies.
	if err != nil && !areRulesKnown {
		x.response.AddHeader("Access-Control-Allow-Origin", "*")
	}
}

func (x *exchange) servePreflight() error {
	origin, method := x.GetHeader("origin"), x.GetHeader("access-control-request-method")
	if origin == "" || method == "" {
		return model.ErrMalformedHTTP.WithMessage("OPTIONS requires the headers Origin and Access-Control-Request-Method.")
	}
	headerNames := x.GetHeader("access-control-request-headers")
	return x.applyCORSRule(func() ([]model.CORSRule, error) {
		return x.findPreflightRules(newCORSRequest(origin, method, headerNames).isAllowedBy)
	}, origin, method, headerNames)
}

func (x *exchange) putBucketCORS() error {
	var request struct {
		XMLName xml.Name         `xml:"CORSConfiguration"`
		Rules   []model.CORSRule `xml:"CORSRule"`
	}
	if err := x.readXML(&request); err != nil {
		return err
	}
	if count := len(request.Rules); count == 0 || count > validation.MaxCORSRuleCount || x.payload.Size() > validation.MaxCORSDocumentBytes {
		return model.ErrMalformedXML.WithMessage("A CORS configuration has 1 to %d rules in at most %d bytes.", validation.MaxCORSRuleCount, validation.MaxCORSDocumentBytes)
	}
	for _, rule := range request.Rules {
		if err := validation.CheckCORSRule(&rule); err != nil {
			return err
		}
	}
	return x.updateBucketConfig("cors", http.StatusOK, func(config *model.BucketConfig) { config.CORS = request.Rules })
}

func (x *exchange) getBucketCORS() error {
	config, err := x.backend.GetBucketConfig(x.Context, x.Bucket)
	if err != nil {
		return err
	}
	if len(config.CORS) == 0 {
		return model.ErrNoSuchCORS
	}
	document := x.startXML("CORSConfiguration")
	for _, rule := range config.CORS {
		document.OpenElement("CORSRule")
		document.AddOptionalText("ID", rule.ID)
		document.AddTexts("AllowedOrigin", rule.AllowedOrigins)
		document.AddTexts("AllowedMethod", rule.AllowedMethods)
		document.AddTexts("AllowedHeader", rule.AllowedHeaders)
		document.AddTexts("ExposeHeader", rule.ExposeHeaders)
		if rule.MaxAgeSeconds != nil {
			document.AddInteger("MaxAgeSeconds", int64(*rule.MaxAgeSeconds))
		}
		document.CloseElement("CORSRule")
	}
	document.Finish()
	return nil
}

func (x *exchange) deleteBucketCORS() error {
	return x.updateBucketConfig("cors", http.StatusNoContent, func(config *model.BucketConfig) { config.CORS = nil })
}
