package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/erasure"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

const mirrorCount = 3

// mirror is the copy of the key archive on one storage node.
type mirror struct {
	memoryRepository
	downUntil time.Duration
}

func (s *simulator) addMirrors() {
	for range mirrorCount {
		s.mirrors = append(s.mirrors, &mirror{memoryRepository: memoryRepository{files: map[string][]byte{}}})
	}
}

// writeMirrors follows the mirrorSet of package keyservice, as far as seal rounds depend on it.
func (t *term) writeMirrors() {
	writers := make([]*archive.Writer, mirrorCount)
	for t.Wait(t.logic.Context, archiveInterval) {
		if t.state.View().Archive.Mirrors.Generation == 0 {
			plan := state.MirrorPlan{Nodes: []state.Mirror{{Node: 1}, {Node: 2}, {Node: 3}}}
			_, t.problem = t.logic.Propose(t.logic.Context, &state.RecordMirrors{MirrorPlan: plan, Generation: 1})
			continue
		}
		sequences := make([]uint64, mirrorCount)
		for index, target := range t.mirrors {
			if writers[index] = t.advanceMirror(target, writers[index]); writers[index] != nil {
				sequences[index] = writers[index].GetArchivedSequence()
			}
		}
		slices.Sort(sequences)
		t.logic.SetMirroredSequence(sequences[mirrorCount/2])
	}
}

// advanceMirror returns nil after a failure.
func (t *term) advanceMirror(target *mirror, writer *archive.Writer) *archive.Writer {
	if t.now < target.downUntil {
		return nil
	}
	var err error
	ctx, files := context.Background(), archive.Archive{Repository: nodeRepository{&target.memoryRepository, t.node}, Cluster: clusterID}
	if writer == nil {
		writer, err = files.OpenWriter(ctx, archive.Source{State: t.state, Buffer: &t.unmirrored, IsMirror: true})
	}
	if err == nil {
		_, _, err = writer.WriteSegments(ctx)
	}
	if err == nil && (writer.NeedsBase() || t.drawChance(rebaseProbability)) {
		err = writer.WriteBase(ctx, t.records, func(int, bool) {})
	}
	if err != nil {
		return nil
	}
	return writer
}

// findNewestArchive reads the repository and a random majority of the mirrors.
func (s *simulator) findNewestArchive() archive.Archive {
	newest := s.archive
	if len(s.mirrors) == 0 {
		return newest
	}
	newestExtent, _ := newest.FindExtent(context.Background()) // After an error it ends at zero.
	skipped := drawElement(s, s.mirrors)
	for _, source := range s.mirrors {
		candidate := archive.Archive{Repository: &source.memoryRepository, Cluster: clusterID}
		if extent, err := candidate.FindExtent(context.Background()); source != skipped && err == nil && extent.End.Compare(newestExtent.End) > 0 {
			newest, newestExtent = candidate, extent
		}
	}
	return newest
}

func (s *simulator) advanceWallClocks(duration time.Duration) {
	for _, n := range s.nodes {
		n.wallOffset += duration
	}
}

func TestMirrorsOpenAfterReceiptsThatPassedOverTheRepository(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	runScenarioSeeds(t, func(s *simulator) {
		s.addMirrors()
		erased := s.startWithUsers()
		s.runFor(time.Second)
		s.faults.archiveDownUntil, erased.isErasureRequested = permanentOutage, true
		s.runUntil("the request is committed", func() bool { return s.oracle.newest.RequestCount > 0 })
		s.advanceWallClocks(erasure.OverdueTimeout + maxWallOffset)
		s.network.isUnreliable = true
		for end := s.now + 15*time.Second + s.drawDuration(time.Minute); s.now < end; s.runStep() {
			if s.drawEvent(3 * time.Second) {
				drawElement(s, s.mirrors).downUntil = s.now + s.drawDuration(maxOutage)
			}
			if s.drawEvent(40 * time.Second) {
				drawElement(s, s.nodes).crashProcess(s.drawDuration(maxOutage))
			}
		}
		s.runUntil("the receipt is issued", func() bool { return s.oracle.receipted[erased.subject] })
		view := requireValue(s.archive.Restore(context.Background(), s.newStateConfig(memoryStore{}), archive.RestoreOptions{})).State.View()
		if !combineRoot(view.SealedRoot, s.openStores()).IsZero() {
			failSimulation(errKeyRecovered, "the seal stores open the repository's epoch %d", view.Epoch)
		}
		s.recoverFromArchive()
		// The repository returns empty, since the simulated leader does not record what it held.
		s.repository.files = map[string][]byte{}
		requireNoError(s.archive.Confirm(context.Background()))
		s.endFaults()
		s.waitUntilSettled()
	})
}

func TestReceiptWithoutRepositoryAndMirrorsComesBetween20And24Hours(t *testing.T) {
	runScenario(t, func(s *simulator) {
		const clockStep = 30 * time.Minute
		s.addMirrors()
		s.roundInterval = seal.RoundInterval(receipt.StoreTPM)
		erased := s.startWithUsers()
		s.runFor(time.Second)
		s.faults.archiveDownUntil, s.mirrors[0].downUntil, s.mirrors[1].downUntil = permanentOutage, permanentOutage, permanentOutage
		for partition := range wire.PartitionID(partitionCount) {
			s.storage.downUntil[partition] = permanentOutage
		}
		erased.isErasureRequested, s.oracle.allowsUnfenced = true, true
		var age time.Duration
		for s.runFor(5 * time.Second); !s.oracle.receipted[erased.subject] && age < 24*time.Hour; age += clockStep {
			s.advanceWallClocks(clockStep)
			s.runFor(5 * time.Second)
		}
		if age < erasure.MirrorTimeout || age > erasure.MirrorTimeout+s.roundInterval {
			failSimulation(errBroken, "the receipt came after %s, expected within one round interval of %s", age, erasure.MirrorTimeout)
		}
	})
}
