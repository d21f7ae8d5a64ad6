package simulation

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// The answer must not tell temporary credentials whether a key outside their prefix exists.
func TestVersionMarkerOutsideThePrefixIsNotRead(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		userID := "halina"
		c.createVersionedUser(userID)
		c.putNotes(userID, "diary", "notes/a")
		for _, marker := range []string{"diary", "absent"} {
			input := &s3.ListObjectVersionsInput{Bucket: &userID, Prefix: new("notes/"), KeyMarker: &marker, VersionIdMarker: new("null")}
			if listing, err := c.newS3Client(0).ListObjectVersions(c.t.Context(), input); err != nil || len(listing.Versions) != 1 {
				c.t.Errorf("the listing after %s = %+v, %v, expected the note", marker, listing, err)
			}
		}
	})
}
