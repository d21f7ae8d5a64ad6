package model

import (
	"slices"
	"strings"
)

// Names and prefixes of headers.
const (
	AmzPrefix          = "x-amz-"
	UserMetadataPrefix = "x-amz-meta-"
	CopySourceHeader   = "x-amz-copy-source"
	EncryptionHeader   = "x-amz-server-side-encryption"
)

// ObjectAttributesHeader selects the attributes of GetObjectAttributes.
const ObjectAttributesHeader = "x-amz-object-attributes"

// EncryptionAlgorithm is the only value of EncryptionHeader. Encryption always applies, so no bucket stores this
// setting.
const EncryptionAlgorithm = "AES256"

const (
	// StorageClass is the only storage class.
	StorageClass = "STANDARD"
	// OwnerName is reported as the owner of everything. There are no accounts.
	OwnerName = "shredstore"
)

// IsStoredHeader reports whether the header with the lower-case name is stored with an object.
func IsStoredHeader(name string) bool {
	switch name {
	case "content-type", "cache-control", "content-disposition", "content-encoding", "content-language", "expires":
		return true
	}
	return strings.HasPrefix(name, UserMetadataPrefix)
}

// IndexField returns the index of the first of fields with the given name, or -1.
func IndexField(fields []Field, name string) int {
	return slices.IndexFunc(fields, func(field Field) bool { return field.Name == name })
}

// SessionTokenHeader carries the token of temporary credentials.
const SessionTokenHeader = "x-amz-security-token"
