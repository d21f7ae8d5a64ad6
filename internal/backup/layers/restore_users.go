package layers

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// maxConcurrentUserCount bounds the users whose imports RestoreEachUser has not seen end.
const maxConcurrentUserCount = 64

// RestoreEachUser is Restore for users of index that calls finish, concurrently, as soon
// as each user is complete. The ranges of the results divide users, so they include those
// whom the backup lacks. A user's large blobs delay no other user's result.
func (r *Reader) RestoreEachUser(ctx context.Context, index Index, users wire.Range, importItems ImportFunc, finish func(RestoreResult)) error {
	imports, ctx := errgroup.WithContext(ctx)
	imports.SetLimit(maxConcurrentUserCount)
	readElement, stop := iter.Pull2(r.mergeStampedRecords(ctx, index, users, index.keepsTombstones()))
	defer stop()
	transfers, damagedSpans := semaphore.NewWeighted(maxTransferChunkCount), &spanCollector{spans: index.LostSpans}
	for head := (*element)(nil); ; users.Start = head.address.User {
		s := &restorer{
			reader: r, importItems: importItems, transfers: transfers, readElement: readElement,
			head: head, nextUser: make(chan *element, 1), result: RestoreResult{Range: users}, damagedSpans: damagedSpans,
		}
		imports.Go(func() error {
			defer close(s.nextUser)
			err := s.importAll(ctx)
			if err == nil {
				finish(s.result)
			}
			return err
		})
		if head = <-s.nextUser; head == nil {
			return imports.Wait()
		}
	}
}
