package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/api/blobapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/controller/volumes"
	"github.com/harbornote/shredstore/internal/sys/wait"
)

const (
	// A scan of the references is followed by a pause of referencePauseFactor times the duration of its successful reads, within these bounds.
	minReferencePause    = 5 * time.Second
	maxReferencePause    = 10 * time.Minute
	referencePauseFactor = 4
	// maxUnknownVolumeDelay bounds the repair delay for which a rebuilt controller waits for disks to report.
	maxUnknownVolumeDelay = 10 * time.Minute
)

// isRelearningVolumes reports whether the controller was rebuilt, and has only the volumes that disks have reported.
func (m *machine) isRelearningVolumes() bool {
	return m.topology.IsRebuilt && !m.volumes.AreReferencesKnown
}

// mayLackLostVolumes reports whether the search for the volumes that no disk has reported is pending.
func (l *leader) mayLackLostVolumes() (mayLack bool) {
	l.machine.read(func() { mayLack = l.machine.isRelearningVolumes() })
	return mayLack
}

// checkLostVolumes makes the lost volumes those that no disk holds and some object refers to. The
// partitions own the second fact, so it asks them while any volume is lost, or
// possibly incomplete and empty, and once after a recovery.
func (l *leader) checkLostVolumes(ctx context.Context) error {
	startedAt, cluster := time.Now(), l.DescribeCluster()
	retirements := map[blobapi.VolumeID]volumes.Record{}
	assessment := l.volumes.GetRecentAssessment()
	for _, record := range slices.Concat(assessment.Lost, assessment.EmptyIncomplete) {
		if record.State == blobapi.VolumeSealed {
			retirements[record.ID] = record.BuildRetirement()
		}
	}
	isSearchDue := l.mayLackLostVolumes() && startedAt.Sub(cluster.ListeningSince) > downTimeout+min(cluster.RepairDelay, maxUnknownVolumeDelay)
	readDuration, err := l.scanReferences(ctx, retirements, isSearchDue)
	_ = wait.Sleep(ctx, min(max(minReferencePause, referencePauseFactor*readDuration), maxReferencePause))
	return err
}

// scanReferences commits the retirements of the volumes that no object refers to. A retirement destroys
// nothing: chunks that return later bring their volume back. If addsUnknown, it also records as lost
// each referenced volume that the state lacks. readDuration excludes the wait for unavailable partitions.
func (l *leader) scanReferences(ctx context.Context, retirements map[blobapi.VolumeID]volumes.Record, addsUnknown bool) (readDuration time.Duration, _ error) {
	for cursor := (wire.StorageID{}); addsUnknown || len(retirements) > 0; {
		startedAt := time.Now()
		referenced, next, err := l.config.ListReferencedVolumes(ctx, cursor)
		if err != nil {
			l.config.Logger.Debug("listing the referenced volumes failed", "error", err)
			if err := wait.Sleep(ctx, minReferencePause); err != nil {
				return readDuration, err
			}
			continue
		}
		readDuration += time.Since(startedAt)
		state, _ := l.GetVolumeState()
		var lost []volumes.Record
		for _, id := range referenced {
			delete(retirements, id)
			if addsUnknown && state.GetRecord(id) == nil {
				lost = append(lost, volumes.NewLostRecord(id, l.clock.Now()))
			}
		}
		if err := l.volumes.CommitChanges(ctx, lost); err != nil {
			return readDuration, err
		}
		if next == (wire.StorageID{}) {
			break
		}
		cursor = next
	}
	if err := l.volumes.CommitChanges(ctx, slices.Collect(maps.Values(retirements))); err != nil || !addsUnknown {
		return readDuration, err
	}
	return readDuration, l.ProposeVolumeCommand(ctx, &volumes.Command{AreReferencesKnown: true})
}
