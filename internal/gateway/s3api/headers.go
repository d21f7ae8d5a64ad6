package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	amzPrefix          = "x-amz-"
	userMetadataPrefix = "x-amz-meta-"
	copySourceHeader   = "x-amz-copy-source"
	encryptionHeader   = "x-amz-server-side-encryption"
)

// trait is a mask of the properties of an operation that decide what a header means to it.
type trait uint8

const (
	createsObject trait = 1 << iota
	createsBucket
	// copiesObject and copiesPart are selected by x-amz-copy-source.
	copiesObject
	copiesPart
	// checksConditions is a write that evaluates conditions on the current object.
	checksConditions
	abortsUpload
	// isWrite and anyOperation are derived from the method.
	isWrite
	anyOperation

	copies = copiesObject | copiesPart
)

// headerRule says where a header asks for something that Shredstore does not do.
// Everywhere else it is honored, or ignored as S3 ignores it.
type headerRule struct {
	refusedBy trait
	// allowedValues are the exceptions: they request what Shredstore does in any case.
	allowedValues []string
	// evaluatedBy marks a condition, which every other write refuses.
	evaluatedBy trait
}

// headerRules covers the headers of which a request may have only one.
var headerRules = map[string]headerRule{
	"content-md5":                       {},
	"content-type":                      {},
	"range":                             {},
	"x-amz-api-version":                 {},
	"x-amz-bypass-governance-retention": {},
	"x-amz-checksum-algorithm":          {},
	"x-amz-checksum-mode":               {},
	"x-amz-checksum-type":               {},
	"x-amz-content-sha256":              {},
	copySourceHeader:                    {},
	"x-amz-date":                        {},
	"x-amz-decoded-content-length":      {},
	"x-amz-max-parts":                   {},
	"x-amz-metadata-directive":          {},
	"x-amz-mfa":                         {},
	"x-amz-mp-object-size":              {},
	"x-amz-part-number-marker":          {},
	"x-amz-request-payer":               {},
	"x-amz-sdk-checksum-algorithm":      {},
	sessionTokenHeader:                  {},
	"x-amz-server-side-encryption-bucket-key-enabled": {},
	"x-amz-tagging":           {},
	"x-amz-tagging-directive": {},
	"x-amz-te":                {},
	"x-amz-trailer":           {},
	"x-amz-transition-default-minimum-object-size": {},
	"x-amz-user-agent": {},

	"if-match":                              {evaluatedBy: checksConditions},
	"if-none-match":                         {evaluatedBy: checksConditions},
	"if-unmodified-since":                   {evaluatedBy: checksConditions},
	"x-amz-copy-source-if-match":            {evaluatedBy: copies},
	"x-amz-copy-source-if-modified-since":   {evaluatedBy: copies},
	"x-amz-copy-source-if-none-match":       {evaluatedBy: copies},
	"x-amz-copy-source-if-unmodified-since": {evaluatedBy: copies},
	"x-amz-if-match-initiated-time":         {evaluatedBy: abortsUpload},
	"x-amz-if-match-last-modified-time":     {evaluatedBy: checksConditions},
	"x-amz-if-match-size":                   {evaluatedBy: checksConditions},

	"if-modified-since":                  {refusedBy: isWrite},
	"if-range":                           {refusedBy: isWrite},
	"content-range":                      {refusedBy: isWrite},
	"x-amz-acl":                          {refusedBy: createsObject | createsBucket, allowedValues: []string{"private", "bucket-owner-full-control", "bucket-owner-read"}},
	"x-amz-bucket-namespace":             {refusedBy: createsBucket, allowedValues: []string{"global"}},
	"x-amz-bucket-object-lock-enabled":   {refusedBy: createsBucket, allowedValues: []string{"false", "False"}},
	"x-amz-copy-source-range":            {refusedBy: copiesObject},
	"x-amz-expected-bucket-owner":        {refusedBy: anyOperation, allowedValues: []string{ownerName}},
	"x-amz-object-annotation-directive":  {refusedBy: copiesObject, allowedValues: []string{"COPY", "EXCLUDE"}},
	"x-amz-object-lock-legal-hold":       {refusedBy: createsObject, allowedValues: []string{"OFF"}},
	"x-amz-object-ownership":             {refusedBy: createsBucket, allowedValues: []string{"BucketOwnerEnforced", "BucketOwnerPreferred"}},
	"x-amz-optional-object-attributes":   {refusedBy: anyOperation, allowedValues: []string{"RestoreStatus"}},
	encryptionHeader:                     {refusedBy: createsObject, allowedValues: []string{encryptionAlgorithm}},
	"x-amz-source-expected-bucket-owner": {refusedBy: copies, allowedValues: []string{ownerName}},
	"x-amz-storage-class":                {refusedBy: createsObject, allowedValues: []string{storageClass}},
	"x-amz-website-redirect-location":    {refusedBy: createsObject},
}

// findHeaderRule refuses an unknown x-amz-* header, which may be a new feature of S3.
func findHeaderRule(name string) (rule headerRule, isSingleValued bool) {
	switch rule, found := headerRules[name]; {
	case found:
		return rule, true
	case !strings.HasPrefix(name, amzPrefix), strings.HasPrefix(name, userMetadataPrefix), name == objectAttributesHeader, checksum.FindByHeader(name) != nil:
		return rule, false
	case strings.HasPrefix(name, "x-amz-grant-"), strings.HasPrefix(name, "x-amz-object-lock-"):
		return headerRule{refusedBy: createsObject | createsBucket}, false
	}
	return headerRule{refusedBy: anyOperation}, false
}

// checkHeaders refuses a header whose meaning the operation would drop, which
// includes the second occurrence of one in headerRules.
func (x *exchange) checkHeaders(traits trait) error {
	if traits |= anyOperation; x.request.Method != http.MethodGet && x.request.Method != http.MethodHead {
		traits |= isWrite
	}
	for index, header := range x.request.Headers {
		switch rule, isSingleValued := findHeaderRule(header.Name); {
		case isSingleValued && indexField(x.request.Headers[:index], header.Name) >= 0:
			return model.ErrInvalidArgument.WithMessage("The header %s is repeated.", header.Name)
		case rule.evaluatedBy != 0 && traits&(isWrite|rule.evaluatedBy) == isWrite, rule.refusedBy&traits != 0 && rule.allowedValues == nil:
			return model.ErrNotImplemented.WithMessage("The header %q is not supported on %s.", header.Name, x.operationName)
		case rule.evaluatedBy&traits != 0:
			if err := validateCondition(header); err != nil {
				return err
			}
			x.hasConditions = true
		case rule.refusedBy&traits != 0 && header.Value != "" && !slices.Contains(rule.allowedValues, header.Value):
			return model.ErrNotImplemented.WithMessage("The header %s supports only %q, not %q.", header.Name, rule.allowedValues, header.Value)
		}
	}
	return nil
}
