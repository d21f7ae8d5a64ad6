package validation

import (
	"encoding/json"
	"regexp"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/strictjson"
)

// localDatePattern matches a member Date without a time or a zone. It cannot match inside a string, whose quotes are escaped.
var localDatePattern = regexp.MustCompile(`(?i)("Date"\s*:\s*"\d{4}-\d\d-\d\d)(?:[T ]00:00:00)?"`)

// CompleteDates returns document with each date in the form of RFC 3339, which every release can parse. Like the AWS CLI,
// it takes a date without a time or a zone for midnight UTC.
func CompleteDates(document []byte) []byte {
	return localDatePattern.ReplaceAll(document, []byte(`${1}T00:00:00Z"`))
}

// ParseBucketDefaults validates and decodes a JSON object with the optional members
// "CORSRules" and "Rules", each as the AWS CLI takes it for one bucket, and "Quota".
func ParseBucketDefaults(document []byte) (model.BucketDefaults, error) {
	return parseBucketDefaults(document, true)
}

// ParseStoredBucketDefaults is ParseBucketDefaults for a document that an earlier release may have accepted.
func ParseStoredBucketDefaults(document []byte) (model.BucketDefaults, error) {
	return parseBucketDefaults(document, false)
}

func parseBucketDefaults(document []byte, isStrict bool) (defaults model.BucketDefaults, err error) {
	var input struct {
		CORSRules []struct {
			ID                                                            string
			AllowedOrigins, AllowedMethods, AllowedHeaders, ExposeHeaders []string
			MaxAgeSeconds                                                 *int
		}
		Rules []lifecycleRuleInput
		Quota adminapi.Quota
	}
	decode := json.Unmarshal
	if isStrict {
		decode = strictjson.Decode
	}
	if err := decode(document, &input); err != nil {
		return defaults, model.ErrInvalidArgument.WithMessage("The defaults are not the expected JSON: %v.", err)
	}
	if err := checkConjunctions(input.Rules); err != nil && isStrict {
		return defaults, err
	}
	if len(input.CORSRules) > MaxCORSRuleCount || len(document) > MaxCORSDocumentBytes {
		return defaults, model.ErrInvalidArgument.WithMessage("The defaults exceed %d CORS rules or %d bytes.", MaxCORSRuleCount, MaxCORSDocumentBytes)
	}
	if err := input.Quota.Validate(); err != nil {
		return defaults, model.ErrInvalidArgument.WithMessage("%v", err)
	}
	defaults.Quota = input.Quota
	for _, sent := range input.CORSRules {
		rule := model.CORSRule(sent)
		if err := CheckCORSRule(&rule); err != nil {
			return defaults, err
		}
		defaults.CORS = append(defaults.CORS, rule)
	}
	if len(input.Rules) > 0 {
		defaults.Lifecycle, err = convertLifecycle(input.Rules)
	}
	return defaults, err
}
