package layers

import (
	"context"
	"errors"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
)

// ReadLostSpans returns the Index.LostSpans of entries. It skips an index whose copies are both damaged.
func (r *Reader) ReadLostSpans(ctx context.Context, entries []Entry) (spans storageapi.SpanSet, _ error) {
	for _, entry := range entries {
		index, err := r.ReadIndex(ctx, entry)
		if err != nil && !errors.Is(err, wire.ErrCorrupt) {
			return nil, err
		}
		spans = append(spans, index.LostSpans...)
	}
	return storageapi.JoinSpans(spans...), nil
}

// FindUnresolvedSpans returns the parts of spans of which entries may lack a record, and whether they have a record or a damaged file in spans.
func (r *Reader) FindUnresolvedSpans(ctx context.Context, entries []Entry, spans storageapi.SpanSet) (_ storageapi.SpanSet, mayHaveRecord bool, _ error) {
	var unknown []storageapi.Span
	for _, entry := range entries {
		selected := spans.SelectUsers(entry.Range)
		if len(selected) == 0 {
			continue
		}
		index, err := r.ReadRestorableIndex(ctx, entry)
		if errors.Is(err, wire.ErrCorrupt) {
			unknown, mayHaveRecord = append(unknown, selected...), mayHaveRecord || !entry.IsMissing()
			continue
		} else if err != nil {
			return nil, false, err
		}
		unknown = append(unknown, index.LostSpans...)
		users := GetUserRange(selected[0].First.User, selected[len(selected)-1].Last.User)
		for next, err := range r.mergeRecords(ctx, index, users) {
			if err != nil {
				return nil, false, err
			}
			span := storageapi.Span{First: next.address, Last: next.address}
			if next.item == nil {
				span.Last = next.lastAddress
			}
			if next.item == nil || next.item.isLost {
				unknown = append(unknown, span)
			}
			mayHaveRecord = mayHaveRecord || (next.item == nil || !next.item.isLost) && selected.Overlaps(span)
		}
	}
	return spans.Subtract(spans.Subtract(storageapi.JoinSpans(unknown...))), mayHaveRecord, nil
}
