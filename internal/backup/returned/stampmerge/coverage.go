package stampmerge

import (
	"slices"

	"github.com/harbornote/shredstore/internal/api/storageapi"
)

// SelectMergedCoverage returns what a merge adds to the partition's coverage, given that of the replica. It does not cover
// the objects in unmerged, which a later merge would take for deleted. If the replica isDiscarded, their changes are lost
// like those in a damaged backup, so their coverage is inexact: a replica that lacks those changes then adds no older version.
func SelectMergedCoverage(returned storageapi.Coverage, unmerged storageapi.SpanSet, isDiscarded bool) storageapi.Coverage {
	exact := slices.DeleteFunc(slices.Clone(returned), func(part storageapi.CoveragePart) bool { return part.IsInexact })
	if isDiscarded {
		return exact.MarkInexact(unmerged)
	}
	return exact.Subtract(unmerged)
}
