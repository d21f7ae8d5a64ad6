package s3api

import (
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
)

const (
	amzPrefix          = "x-amz-"
	userMetadataPrefix = "x-amz-meta-"
	copySourceHeader   = "x-amz-copy-source"
	encryptionHeader   = "x-amz-server-side-encryption"
)

// headerGroup is a mask of sets of request headers that only some operations
// accept.
type headerGroup uint16

const (
	metadataHeaders headerGroup = 1 << iota
	checksumSchemeHeaders
	ifMatchHeader
	ifNoneMatchHeader
	readHeaders
	copyHeaders
	copyRangeHeader
	directiveHeaders
	objectSizeHeader
	unsupportedHeaders

	newObjectHeaders     = metadataHeaders | checksumSchemeHeaders
	etagConditionHeaders = ifMatchHeader | ifNoneMatchHeader
)

// headerRule says where a header is accepted.
type headerRule struct {
	// group is zero if every operation accepts the header.
	group headerGroup
	// values, if set, lists the only values accepted: those that request what
	// Shredstore does in any case.
	values []string
}

// headerRules covers the standard headers that change an operation's meaning and
// the supported x-amz-* headers, other than metadata and checksum values.
var headerRules = map[string]headerRule{
	"content-md5":                           {},
	"content-type":                          {},
	"x-amz-api-version":                     {},
	"x-amz-checksum-mode":                   {},
	"x-amz-content-sha256":                  {},
	"x-amz-date":                            {},
	"x-amz-decoded-content-length":          {},
	"x-amz-sdk-checksum-algorithm":          {},
	"x-amz-te":                              {},
	"x-amz-trailer":                         {},
	"x-amz-user-agent":                      {},
	"x-amz-acl":                             {values: []string{"private", "bucket-owner-full-control", "bucket-owner-read"}},
	"x-amz-bucket-object-lock-enabled":      {values: []string{"false", "False"}},
	"x-amz-object-annotation-directive":     {values: []string{"COPY", "EXCLUDE"}},
	"x-amz-object-ownership":                {values: []string{"BucketOwnerEnforced"}},
	"x-amz-optional-object-attributes":      {values: []string{"RestoreStatus"}},
	"x-amz-storage-class":                   {values: []string{storageClass}},
	encryptionHeader:                        {values: []string{"AES256"}},
	"x-amz-tagging":                         {group: metadataHeaders},
	"x-amz-checksum-algorithm":              {group: checksumSchemeHeaders},
	"x-amz-checksum-type":                   {group: checksumSchemeHeaders},
	"x-amz-mp-object-size":                  {group: objectSizeHeader},
	copySourceHeader:                        {group: copyHeaders},
	"x-amz-copy-source-if-match":            {group: copyHeaders},
	"x-amz-copy-source-if-none-match":       {group: copyHeaders},
	"x-amz-copy-source-if-modified-since":   {group: copyHeaders},
	"x-amz-copy-source-if-unmodified-since": {group: copyHeaders},
	"x-amz-copy-source-range":               {group: copyRangeHeader},
	"x-amz-metadata-directive":              {group: directiveHeaders},
	"x-amz-tagging-directive":               {group: directiveHeaders},
	"if-match":                              {group: ifMatchHeader},
	"if-none-match":                         {group: ifNoneMatchHeader},
	"if-unmodified-since":                   {group: readHeaders},
	"range":                                 {group: readHeaders},
	"content-range":                         {group: unsupportedHeaders},
}

func findHeaderRule(name string) (rule headerRule, isSingleValued bool) {
	if rule, found := headerRules[name]; found || !strings.HasPrefix(name, amzPrefix) || checksum.FindByHeader(name) != nil {
		return rule, found
	}
	if strings.HasPrefix(name, userMetadataPrefix) {
		return headerRule{group: metadataHeaders}, false
	}
	return headerRule{group: unsupportedHeaders}, false
}

// checkHeaders refuses a header that the operation would otherwise ignore, which
// includes the second occurrence of one in headerRules.
func (x *exchange) checkHeaders(accepted headerGroup) error {
	for index, header := range x.request.Headers {
		rule, isSingleValued := findHeaderRule(header.Name)
		if isSingleValued && indexField(x.request.Headers[:index], header.Name) >= 0 {
			return ErrInvalidArgument.WithMessage("The header %s is repeated.", header.Name)
		}
		if rule.group&^accepted != 0 {
			return ErrNotImplemented.WithMessage("The header %q is not supported on %s.", header.Name, x.operationName)
		}
		if rule.values != nil && header.Value != "" && !slices.Contains(rule.values, header.Value) {
			return ErrNotImplemented.WithMessage("The header %s supports only %q, not %q.", header.Name, rule.values, header.Value)
		}
		x.headerGroups |= rule.group
	}
	return nil
}
