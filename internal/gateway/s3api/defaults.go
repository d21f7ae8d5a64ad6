package s3api

import (
	"bytes"
	"encoding/json"
)

// BucketDefaults are the CORS and lifecycle rules of every bucket that has none of its own.
type BucketDefaults struct {
	CORS      []CORSRule
	Lifecycle []LifecycleRule
}

// ParseBucketDefaults validates and decodes a JSON object with the optional members
// "CORSRules" and "Rules", each as the AWS CLI takes it for one bucket.
func ParseBucketDefaults(document []byte) (defaults BucketDefaults, err error) {
	var input struct {
		CORSRules []struct {
			ID                                                            string
			AllowedOrigins, AllowedMethods, AllowedHeaders, ExposeHeaders []string
			MaxAgeSeconds                                                 *int
		}
		Rules []lifecycleRuleInput
	}
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&input); err != nil {
		return defaults, ErrInvalidArgument.WithMessage("The defaults are not the expected JSON: %v.", err)
	}
	if len(input.CORSRules) > maxCORSRuleCount || len(document) > maxCORSDocumentBytes {
		return defaults, ErrInvalidArgument.WithMessage("The defaults exceed %d CORS rules or %d bytes.", maxCORSRuleCount, maxCORSDocumentBytes)
	}
	for _, sent := range input.CORSRules {
		rule := CORSRule(sent)
		if err := rule.validate(); err != nil {
			return defaults, err
		}
		defaults.CORS = append(defaults.CORS, rule)
	}
	if len(input.Rules) > 0 {
		defaults.Lifecycle, err = convertLifecycle(input.Rules)
	}
	return defaults, err
}
