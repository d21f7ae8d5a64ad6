package client

import (
	"context"
	"net/http"
	"time"
)

// damageCheckWait allows for a step that meets a user with very many objects.
const damageCheckWait = time.Hour

// CheckForDamage reads the records of some users and looks up their chunks. It needs
// the admin permission.
func (c *Client) CheckForDamage(ctx context.Context, request DamageCheckRequest) (report DamageReport, err error) {
	err = c.Call(ctx, Request{Method: http.MethodPost, Path: "damage-checks", Body: request, Wait: damageCheckWait}, &report)
	return report, err
}

// DeleteDamagedRecords deletes the damaged versions, uploads and parts of one object, and
// keeps its intact ones. It needs the admin permission.
func (c *Client) DeleteDamagedRecords(ctx context.Context, userID, objectID string) (deletion DamageDeletion, err error) {
	request := Request{Method: http.MethodPost, Path: "damage-deletions", Body: DamageDeletion{User: userID, ObjectID: objectID}, Wait: damageCheckWait}
	err = c.Call(ctx, request, &deletion)
	return deletion, err
}
