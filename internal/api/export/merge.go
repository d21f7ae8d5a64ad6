package export

import (
	"errors"
	"fmt"
	"io"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// Merge returns the contents of a partition as of the last stream of chain: a
// full stream followed by incremental ones, oldest first. The result has no
// deletions, and no records of the users that it fences.
func Merge(chain ...*Reader) (Source, error) {
	merged := &mergedSource{fenced: make(map[wire.StorageID]struct{})}
	var previous Header
	for index, reader := range chain {
		header := reader.Header()
		if header.SinceIndex > previous.Index || (index > 0 && header.Partition != previous.Partition) {
			return nil, fmt.Errorf("stream %d (partition %d, since index %d) does not continue partition %d at index %d: %w",
				index, header.Partition, header.SinceIndex, previous.Partition, previous.Index, wire.ErrInvalid)
		}
		if header.SinceIndex == 0 {
			merged.inputs = nil
		}
		merged.inputs = append(merged.inputs, &mergeInput{reader: reader, consumed: true})
		previous = header
	}
	return merged, nil
}

// VisitItems calls visit for each remaining item of source, until the first
// error. The function may read the item's chunks and keep the item.
func VisitItems(source Source, visit func(*Item) error) error {
	for {
		item, err := source.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := visit(&item); err != nil {
			return err
		}
	}
}

type mergeInput struct {
	reader   *Reader
	item     Item
	consumed bool
}

type mergedSource struct {
	inputs  []*mergeInput
	current *mergeInput
	fenced  map[wire.StorageID]struct{}
}

func (m *mergedSource) Next() (Item, error) {
	for {
		if err := m.selectSmallest(); err != nil {
			return Item{}, err
		}
		item := m.current.item
		_, isFenced := m.fenced[item.User]
		if item.Kind == KindFence {
			m.fenced[item.User] = struct{}{}
		}
		if !isFenced && !item.Record.Deleted {
			return item, nil
		}
	}
}

// selectSmallest makes the newest input with the smallest item current, and
// marks every input's version of that item as consumed.
func (m *mergedSource) selectSmallest() error {
	m.current = nil
	for _, input := range m.inputs {
		if input.consumed {
			var err error
			if input.item, err = input.reader.Next(); errors.Is(err, io.EOF) {
				continue
			} else if err != nil {
				return err
			}
			input.consumed = false
		}
		if m.current == nil || compareItems(&input.item, &m.current.item) <= 0 {
			m.current = input
		}
	}
	if m.current == nil {
		return io.EOF
	}
	for _, input := range m.inputs {
		input.consumed = input.consumed || compareItems(&input.item, &m.current.item) == 0
	}
	return nil
}

func (m *mergedSource) ReadChunk() ([]byte, error) {
	if m.current == nil {
		return nil, io.EOF
	}
	return m.current.reader.ReadChunk()
}
