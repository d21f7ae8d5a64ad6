package layers

import (
	"context"
	"iter"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

// listSelected returns those of Reader.Users that are in users.
func (r *Reader) listSelected(users wire.Range) []wire.StorageID {
	first, _ := slices.BinarySearchFunc(r.Users, users.Start, wire.StorageID.Compare)
	end := len(r.Users)
	if users.HasEnd() {
		end, _ = slices.BinarySearchFunc(r.Users, users.End, wire.StorageID.Compare)
	}
	return r.Users[first:end]
}

func (r *Reader) isSelected(user wire.StorageID) bool {
	_, isListed := slices.BinarySearchFunc(r.Users, user, wire.StorageID.Compare)
	return isListed || r.Users == nil
}

// groupSelected returns the parts of users to read: one for each selected user, or one for all if they exceed maxUserCount.
func (r *Reader) groupSelected(users wire.Range, maxUserCount int) (ranges []wire.Range) {
	selected := r.listSelected(users)
	switch {
	case r.Users == nil:
		return []wire.Range{users}
	case len(selected) > maxUserCount:
		return []wire.Range{GetUserRange(selected[0], selected[len(selected)-1])}
	}
	for _, user := range selected {
		ranges = append(ranges, GetUserRange(user, user))
	}
	return ranges
}

// mergeLayers is mergeRange for the selected users. Each user who is read alone costs a block of every layer, so
// it reads all segments once where that is less.
func (r *Reader) mergeLayers(ctx context.Context, layers []Layer, users wire.Range, mode mergeMode) iter.Seq2[element, error] {
	if r.Users == nil {
		return r.mergeRange(ctx, layers, users, mode)
	}
	var totalBytes, bytesPerUser int64
	for _, layer := range layers {
		var layerBytes int64
		for _, segment := range clipSegments(layer.Records, users) {
			layerBytes += segment.SizeBytes
		}
		totalBytes, bytesPerUser = totalBytes+layerBytes, bytesPerUser+min(layerBytes, targetBlockBytes)
	}
	return func(yield func(element, error) bool) {
		for _, group := range r.groupSelected(users, int(totalBytes/max(bytesPerUser, 1))) {
			for next, err := range r.mergeRange(ctx, layers, group, mode) {
				isNeeded := err != nil || r.isSelected(next.address.User) || next.item == nil && len(r.listSelected(next.getUsers())) > 0
				if isNeeded && !yield(next, err) || err != nil {
					return
				}
			}
		}
	}
}
