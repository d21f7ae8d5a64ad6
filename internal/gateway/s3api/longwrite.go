package s3api

import (
	"encoding/xml"
	"slices"
	"sync"

	"github.com/harbornote/shredstore/internal/gateway/s3api/longwrite"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/progress"
)

const (
	// A copy of more than largeCopyBytes, or a completion of more than largePartCount parts, may be slow in a healthy cluster.
	largeCopyBytes = 1 << 20
	largePartCount = 100
	// smallWriteStallFactor times the stall timeout is the keep-alive delay of any other copy or completion. During a
	// failover it therefore still gets its real status.
	smallWriteStallFactor = 2
)

// runLongWrite calls write under the supervision of a Supervisor. The request's body must have been read.
// sourceBucket is that of the data. If it is another user's, that user's erasure or suspension prevents the commit.
func (x *exchange) runLongWrite(isLarge bool, sourceBucket string, write func() error) error {
	checkAccess := func() error {
		if err := x.RecheckAccessKey(); err != nil || sourceBucket == x.Bucket {
			return err
		}
		return x.backend.HeadBucket(x.Context, sourceBucket)
	}
	headers := append(slices.Clone(x.response.Headers),
		model.Field{Name: model.EncryptionHeader, Value: model.EncryptionAlgorithm}, model.Field{Name: "Content-Type", Value: "application/xml"})
	supervised := longwrite.NewSupervisor(x.HTTP, headers, isLarge, checkAccess)
	limits := x.handler.config.Limits
	delay := limits.KeepAliveDelay
	if !isLarge {
		delay = max(delay, smallWriteStallFactor*limits.StallTimeout)
	}
	// The connection's own stall timeout would take the whitespace for progress.
	parent := x.Context
	ctx, cancel := progress.WithStallTimeout(longwrite.NewContext(parent, supervised), limits.StallTimeout)
	var supervisor sync.WaitGroup
	startAt := x.StartedAt.Add(delay)
	supervisor.Go(func() {
		supervised.KeepAlive(ctx, startAt)
		cancel()
	})
	defer func() {
		cancel()
		supervisor.Wait()
		x.Context, x.hasSentXMLHeader = parent, supervised.HasStartedResponse()
	}()
	x.Context = ctx
	return write()
}

// removeSentXMLHeader leaves in the response's body what follows the whitespace of a Supervisor.
func (x *exchange) removeSentXMLHeader() {
	if x.hasSentXMLHeader {
		x.response.Body = slices.Delete(x.response.Body, 0, len(xml.Header))
	}
}
