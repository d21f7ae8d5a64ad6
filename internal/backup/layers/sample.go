package layers

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// verifySample compares every needed file with the size and the checksum that a listing states, and reads about
// fraction of their bytes. It reads those first whose checksums differ: that shows damage, or only that the
// repository computes its checksums in another way, as it does with SSE-KMS.
func (v *inventory) verifySample(ctx context.Context, files repository.Repository, listed []repository.VersionedFile, fraction float64) error {
	if err := v.checkListing(ctx, files, listed); err != nil {
		return err
	}
	var suspects, others []string
	var totalBytes int64
	for _, file := range listed {
		needed := v.needed[file.Name]
		switch {
		case needed == nil || file.IsDeleted:
			continue
		case needed.checksum != repository.Checksum{} && needed.checksum != file.Checksum:
			suspects = append(suspects, file.Name)
		default:
			others = append(others, file.Name)
		}
		totalBytes += needed.sizeBytes
	}
	for _, names := range [][]string{suspects, others} {
		rand.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	}
	names, sampleCount := slices.Concat(suspects, others), 0
	// The last file is read with the probability that the budget has left for it, so that many small tasks keep to the total.
	for budget := fraction * float64(totalBytes); sampleCount < len(names) && budget > 0; sampleCount++ {
		sizeBytes := float64(v.needed[names[sampleCount]].sizeBytes)
		if isFirstSuspect := sampleCount == 0 && len(suspects) > 0; !isFirstSuspect && rand.Float64()*sizeBytes > budget {
			break
		}
		budget -= sizeBytes
	}
	damageCount := len(v.result.Damage) + len(v.result.OlderDamage)
	err := v.verifyFiles(ctx, files, names[:sampleCount])
	if err == nil && sampleCount < len(suspects) && len(v.result.Damage)+len(v.result.OlderDamage) > damageCount {
		err = v.verifyFiles(ctx, files, suspects[sampleCount:])
	}
	return err
}
