package s3api_test

import (
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api"
)

func TestExtraLineEndLeavesTheConnectionIdle(t *testing.T) {
	t.Parallel()
	const clientTimeout = 2 * time.Second
	connection := startServer(t, withLimits(s3api.Limits{ClientTimeout: clientTimeout})).openConnection(t)
	connection.sendHead(t, "PUT", "/halina/note", "Content-Length: 4\r\n\r\nnote")
	connection.receiveReply(t).expectStatus(t, 200, "")
	time.Sleep(2 * clientTimeout)
	connection.sendHead(t, "GET", "/halina/note", "")
	connection.receiveReply(t).expectStatus(t, 200, "")
}
