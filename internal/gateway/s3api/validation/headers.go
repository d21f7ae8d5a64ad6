package validation

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// Trait is a mask of the properties of an operation that decide what a header means to it.
type Trait uint16

// The traits of operations.
const (
	CreatesObject Trait = 1 << iota
	CreatesBucket
	// CopiesObject and CopiesPart are selected by x-amz-copy-source.
	CopiesObject
	CopiesPart
	// ChecksConditions is a write that evaluates conditions on the current object.
	ChecksConditions
	AbortsUpload
	RenamesObject
	// isWrite and anyOperation are derived from the method.
	isWrite
	anyOperation

	Copies = CopiesObject | CopiesPart
)

// headerRule says where a header asks for something that Shredstore does not do.
// Everywhere else it is honored, or ignored as S3 ignores it.
type headerRule struct {
	refusedBy Trait
	// allowedValues are the exceptions: they request what Shredstore does in any case.
	allowedValues []string
	// evaluatedBy marks a condition, which every other write refuses.
	evaluatedBy Trait
}

// headerRules covers the headers of which a request may have only one.
var headerRules = map[string]headerRule{
	"content-md5":                                     {},
	"content-type":                                    {},
	"range":                                           {},
	"x-amz-api-version":                               {},
	"x-amz-bypass-governance-retention":               {},
	"x-amz-checksum-algorithm":                        {},
	"x-amz-checksum-mode":                             {},
	"x-amz-checksum-type":                             {},
	"x-amz-content-sha256":                            {},
	model.CopySourceHeader:                            {},
	"x-amz-date":                                      {},
	"x-amz-decoded-content-length":                    {},
	"x-amz-max-parts":                                 {},
	"x-amz-metadata-directive":                        {},
	"x-amz-mfa":                                       {},
	"x-amz-mp-object-size":                            {},
	"x-amz-part-number-marker":                        {},
	"x-amz-request-payer":                             {},
	"x-amz-sdk-checksum-algorithm":                    {},
	model.SessionTokenHeader:                          {},
	"x-amz-server-side-encryption-bucket-key-enabled": {},
	"x-amz-tagging":                                   {},
	"x-amz-tagging-directive":                         {},
	"x-amz-te":                                        {},
	"x-amz-trailer":                                   {},
	"x-amz-transition-default-minimum-object-size":    {},
	"x-amz-user-agent":                                {},

	"if-match":                              {evaluatedBy: ChecksConditions | RenamesObject},
	"if-none-match":                         {evaluatedBy: ChecksConditions | RenamesObject},
	"if-unmodified-since":                   {evaluatedBy: ChecksConditions | RenamesObject},
	"x-amz-copy-source-if-match":            {evaluatedBy: Copies},
	"x-amz-copy-source-if-modified-since":   {evaluatedBy: Copies},
	"x-amz-copy-source-if-none-match":       {evaluatedBy: Copies},
	"x-amz-copy-source-if-unmodified-since": {evaluatedBy: Copies},
	"x-amz-if-match-initiated-time":         {evaluatedBy: AbortsUpload},
	"x-amz-if-match-last-modified-time":     {evaluatedBy: ChecksConditions},
	"x-amz-if-match-size":                   {evaluatedBy: ChecksConditions},

	"if-modified-since":                       {evaluatedBy: RenamesObject},
	"x-amz-client-token":                      {evaluatedBy: RenamesObject},
	"x-amz-rename-source":                     {evaluatedBy: RenamesObject},
	"x-amz-rename-source-if-match":            {evaluatedBy: RenamesObject},
	"x-amz-rename-source-if-modified-since":   {evaluatedBy: RenamesObject},
	"x-amz-rename-source-if-none-match":       {evaluatedBy: RenamesObject},
	"x-amz-rename-source-if-unmodified-since": {evaluatedBy: RenamesObject},

	"if-range":                           {refusedBy: isWrite},
	"content-range":                      {refusedBy: isWrite},
	"x-amz-acl":                          {refusedBy: CreatesObject | CreatesBucket, allowedValues: []string{"private", "bucket-owner-full-control", "bucket-owner-read"}},
	"x-amz-bucket-namespace":             {refusedBy: CreatesBucket, allowedValues: []string{"global"}},
	"x-amz-bucket-object-lock-enabled":   {refusedBy: CreatesBucket, allowedValues: []string{"false", "False"}},
	"x-amz-copy-source-range":            {refusedBy: CopiesObject},
	"x-amz-expected-bucket-owner":        {refusedBy: anyOperation, allowedValues: []string{model.OwnerName}},
	"x-amz-object-annotation-directive":  {refusedBy: CopiesObject, allowedValues: []string{"COPY", "EXCLUDE"}},
	"x-amz-object-lock-legal-hold":       {refusedBy: CreatesObject, allowedValues: []string{"OFF"}},
	"x-amz-object-ownership":             {refusedBy: CreatesBucket, allowedValues: []string{"BucketOwnerEnforced", "BucketOwnerPreferred"}},
	"x-amz-optional-object-attributes":   {refusedBy: anyOperation, allowedValues: []string{"RestoreStatus"}},
	model.EncryptionHeader:               {refusedBy: CreatesObject, allowedValues: []string{model.EncryptionAlgorithm}},
	"x-amz-source-expected-bucket-owner": {refusedBy: Copies, allowedValues: []string{model.OwnerName}},
	"x-amz-storage-class":                {refusedBy: CreatesObject, allowedValues: []string{model.StorageClass}},
	"x-amz-website-redirect-location":    {refusedBy: CreatesObject},
}

// findHeaderRule refuses an unknown x-amz-* header, which may be a new feature of S3.
func findHeaderRule(name string) (rule headerRule, isSingleValued bool) {
	switch rule, found := headerRules[name]; {
	case found:
		return rule, true
	case !strings.HasPrefix(name, model.AmzPrefix), strings.HasPrefix(name, model.UserMetadataPrefix), name == model.ObjectAttributesHeader, checksum.FindByHeader(name) != nil:
		return rule, false
	case strings.HasPrefix(name, "x-amz-grant-"), strings.HasPrefix(name, "x-amz-object-lock-"):
		return headerRule{refusedBy: CreatesObject | CreatesBucket}, false
	}
	return headerRule{refusedBy: anyOperation}, false
}

// CheckHeaders refuses a header that asks for something that the operation would not do, and the second
// occurrence of a header in headerRules. It reports whether the request has a condition that the operation evaluates.
func CheckHeaders(request *httpserver.Request, operationName string, traits Trait) (hasConditions bool, _ error) {
	traits |= anyOperation
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		traits |= isWrite
	}
	for index, header := range request.Headers {
		switch rule, isSingleValued := findHeaderRule(header.Name); {
		case isSingleValued && model.IndexField(request.Headers[:index], header.Name) >= 0:
			return false, model.ErrInvalidArgument.WithMessage("The header %s is repeated.", header.Name)
		case rule.evaluatedBy != 0 && traits&(isWrite|rule.evaluatedBy) == isWrite, rule.refusedBy&traits != 0 && rule.allowedValues == nil:
			return false, model.ErrNotImplemented.WithMessage("The header %q is not supported on %s.", header.Name, operationName)
		case rule.evaluatedBy&traits != 0:
			if err := validateCondition(header); err != nil {
				return false, err
			}
			hasConditions = true
		case rule.refusedBy&traits != 0 && header.Value != "" && !slices.Contains(rule.allowedValues, header.Value):
			return false, model.ErrNotImplemented.WithMessage("The header %s supports only %q, not %q.", header.Name, rule.allowedValues, header.Value)
		}
	}
	return hasConditions, nil
}

// validateCondition refuses a value that a read would ignore, since a write must not.
func validateCondition(header model.Field) (err error) {
	if header.Value == "" {
		return model.ErrInvalidArgument.WithMessage("The header %s is empty.", header.Name)
	}
	if strings.HasSuffix(header.Name, "-since") {
		_, err = ParseConditionTime(header.Name, header.Value)
	}
	return err
}

// ParseConditionTime returns the zero time for an empty text.
func ParseConditionTime(name, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	value, err := http.ParseTime(text)
	if err != nil || value.IsZero() {
		return value, model.ErrInvalidArgument.WithMessage("%s is %q, not an HTTP date.", name, text)
	}
	return value, nil
}
