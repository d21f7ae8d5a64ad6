package sigv4

import (
	"fmt"
	"time"
)

// ParseFormAuthorization extracts the signature from the fields of a POST form, whose
// names are in lower case. The form's policy says until when it is valid.
func ParseFormAuthorization(fields []Field) (parsed Authorization, _ error) {
	getField := func(name string) string {
		value, _ := FindField(fields, name)
		return value
	}
	switch getField("x-amz-algorithm") {
	case algorithm:
	case "":
		return parsed, ErrUnsigned
	default:
		return parsed, ErrUnsupportedAlgorithm
	}
	parsed = Authorization{timestamp: getField("x-amz-date"), signedHeaders: "policy"}
	if _, err := time.Parse(timeLayout, parsed.timestamp); err != nil {
		return parsed, fmt.Errorf("%w: x-amz-date %q is not of the form %s", ErrMalformedQuery, parsed.timestamp, timeLayout)
	}
	if err := parsed.setComponents(getField("x-amz-credential"), getField("x-amz-signature")); err != nil {
		return parsed, fmt.Errorf("%w: %w", ErrMalformedQuery, err)
	}
	return parsed, nil
}

// VerifyPolicy returns nil if a is the signature of a form's base64 policy under secret.
func (a *Authorization) VerifyPolicy(secret, policy string) error {
	if a.Service != ServiceS3 || !signature(ComputeHMAC(newSigningKey(secret, a.scope).material[:], policy)).equals(a.signature) {
		return ErrSignatureMismatch
	}
	return nil
}
