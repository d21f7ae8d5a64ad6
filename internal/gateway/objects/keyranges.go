package objects

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

const byteValueCount = 256

// pageScanner is the part of storageclient.Client that scanKeyRanges uses.
type pageScanner interface {
	Scan(ctx context.Context, scan storageapi.Scan) (storageapi.ScanResult, error)
}

// scanKeyRanges passes visit, concurrently, the records after scan.After, which is the
// last key of the scan's first page. Record keys start with a hash, so that key shows
// how many pages remain, and the first byte divides them into up to maxRangeCount of similar size.
func scanKeyRanges(ctx context.Context, storage pageScanner, scan storageapi.Scan, maxRangeCount int, visit func([]storageapi.Record) error) error {
	startByte := int(scan.After[0])
	remainingWidth := byteValueCount - startByte
	rangeCount := min(max(remainingWidth/(startByte+1), 1), maxRangeCount)
	scanners, ctx := errgroup.WithContext(ctx)
	for index := range rangeCount {
		rangeScan, endByte := scan, startByte+remainingWidth*(index+1)/rangeCount
		scanners.Go(func() error { return scanKeyRange(ctx, storage, rangeScan, endByte, visit) })
		scan.After = []byte{byte(endByte)}
	}
	return scanners.Wait()
}

// scanKeyRange visits the records after scan.After whose first byte is below endByte.
func scanKeyRange(ctx context.Context, storage pageScanner, scan storageapi.Scan, endByte int, visit func([]storageapi.Record) error) error {
	for {
		page, err := storage.Scan(ctx, scan)
		if err != nil {
			return err
		}
		if end := slices.IndexFunc(page.Records, func(record storageapi.Record) bool { return int(record.Key[0]) >= endByte }); end >= 0 {
			return visit(page.Records[:end])
		}
		if err := visit(page.Records); err != nil || !page.More {
			return err
		}
		scan.After = page.Records[len(page.Records)-1].Key
	}
}
