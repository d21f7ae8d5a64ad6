package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestNoDeletionPrecedesAHoldThatAReplyHasShown(t *testing.T) {
	for name, isShown := range map[string]func(*cluster) bool{
		"schedule": (*cluster).isAffectedUserHeld,
		"event": func(c *cluster) bool {
			page := testutil.RequireValue(c.admin.ListEvents(c.t.Context(), "", 0))
			return slices.ContainsFunc(page.Events, func(event client.Event) bool { return event.Type == adminapi.EventHoldSet })
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateWithUser(t, func(c *cluster) {
				c.cutLinks(c.listMachines(wire.RoleKey), c.listMachines(wire.RoleStorage))
				sendHold, status := c.signPost(0, client.PathPrefix+"holds", `{"users": ["halina"]}`, time.Now()), make(chan int)
				go func() { status <- sendHold() }()
				time.Sleep(time.Second)
				wasShown := isShown(c)
				_, err := c.newS3Client(0).DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: new(affectedUserID), Key: new("note")})
				<-status
				c.endFaults()
				c.holdAffectedUser()
				if isLost := c.isObjectMissing("note") && c.countHeldVersions() == 0; !wasShown || isLost {
					c.t.Errorf("hold shown = %t, DeleteObject() = %v, note lost = %t, expected a shown hold that keeps the note", wasShown, err, isLost)
				}
			})
		})
	}
}
