package sigv4

import "time"

// GetSigningTime returns the time that the signature names.
func (a *Authorization) GetSigningTime() time.Time {
	signedAt, _ := time.Parse(timeLayout, a.timestamp) // ParseAuthorization has validated it.
	return signedAt
}
