package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/archive"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

const rebaseProbability = 0.005

// memoryRepository implements repository.Repository. Without files it is an empty
// mount point.
type memoryRepository struct {
	files map[string][]byte
	// lastArchiver is the term that accessed the files last.
	lastArchiver *term
	// wasSwapped is set once a wrong repository has been mounted.
	wasSwapped bool
}

func (m *memoryRepository) Put(_ context.Context, name string, content []byte) error {
	if m.files == nil {
		return repository.ErrNotMounted
	}
	m.files[name] = content
	return nil
}

func (m *memoryRepository) Get(_ context.Context, name string) ([]byte, error) {
	if m.files[name] == nil {
		return nil, wire.ErrNotFound
	}
	return m.files[name], nil
}

func (m *memoryRepository) GetRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	content, err := m.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return content[offset:][:length], nil
}

func (m *memoryRepository) Delete(_ context.Context, name string) error {
	delete(m.files, name)
	return nil
}

// List returns the files in descending order, as an S3 server may.
func (m *memoryRepository) List(_ context.Context, prefix string) (files []repository.File, _ error) {
	if m.files == nil {
		return nil, repository.ErrNotMounted
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(m.files))) {
		if strings.HasPrefix(name, prefix) {
			files = append(files, repository.File{Name: name, SizeBytes: int64(len(m.files[name]))})
		}
	}
	return files, nil
}

// nodeRepository is the repository as one node writes it, with crashes.
type nodeRepository struct {
	*memoryRepository
	writer *node
}

func (r nodeRepository) Put(ctx context.Context, name string, content []byte) error {
	r.writer.passCrashPoint()
	return r.memoryRepository.Put(ctx, name, content)
}

func (r nodeRepository) Delete(ctx context.Context, name string) error {
	r.writer.passCrashPoint()
	return r.memoryRepository.Delete(ctx, name)
}

// writeArchive follows the archiver of package keyservice.
func (t *term) writeArchive() {
	if t.now < t.faults.archiveDownUntil {
		return
	}
	// Only another leader or a wrong mount may make an open writer fail.
	isOpen := t.writer != nil
	t.hasSharedArchive, t.repository.lastArchiver = isOpen && (t.hasSharedArchive || t.repository.lastArchiver != t), t
	if t.problem = t.advanceArchive(); t.problem != nil {
		mayFail := t.writer == nil || t.hasSharedArchive || t.repository.wasSwapped
		if !mayFail || !slices.ContainsFunc([]error{archive.ErrDiverged, repository.ErrNotMounted, wire.ErrNotFound}, func(class error) bool {
			return errors.Is(t.problem, class)
		}) {
			requireNoError(t.problem)
		}
		t.writer = nil
		t.logic.SetArchivedSequence(0)
		return
	}
	t.logic.MarkHistoryVerified()
	sequence, recorded := t.writer.GetArchivedSequence(), t.state.View().Archive.Sequence
	if t.recordsArchive && sequence > recorded+1 && !t.isRecordingArchive {
		t.isRecordingArchive = true
		t.logic.Go(func() {
			_, t.problem = t.logic.Propose(t.logic.Context, &state.RecordArchive{Sequence: sequence})
			t.isRecordingArchive = !t.Wait(t.logic.Context, time.Second)
		})
	}
	if !t.recordsArchive || recorded != 0 {
		t.logic.SetArchivedSequence(sequence)
		t.unarchived.Trim(sequence)
	}
}

func (t *term) advanceArchive() (err error) {
	ctx, target := context.Background(), archive.Archive{Repository: nodeRepository{t.repository, t.node}, Cluster: clusterID}
	if t.writer == nil {
		if t.writer, err = target.OpenWriter(ctx, archive.Source{State: t.state, Buffer: &t.unarchived}); err != nil {
			return err
		}
	}
	if _, _, err = t.writer.WriteSegments(ctx); err == nil && (t.writer.NeedsBase() || t.drawChance(rebaseProbability)) {
		err = t.writer.WriteBase(ctx, t.records, func(int, bool) {})
	}
	if err != nil {
		return err
	}
	return t.writer.CheckTail(ctx)
}

// runOnWrongRepository mounts files, which are nil for no mount, in place of the
// repository for a while. The real one must then open.
func (s *simulator) runOnWrongRepository(files map[string][]byte, afterStep func()) {
	s.traceEvent("a repository of %d files is mounted", len(files))
	realFiles := s.repository.files
	s.repository.files, s.repository.wasSwapped = files, true
	s.runWorkload(s.drawDuration(2*maxOutage), afterStep)
	s.repository.files = realFiles
	s.traceEvent("the real repository is mounted")
	records := memoryStore{}
	restored := requireValue(s.archive.Restore(context.Background(), s.newStateConfig(records), archive.RestoreOptions{AllowsGap: true}))
	if view := restored.State.View(); restored.IsUnconfirmed || combineRoot(view.SealedRoot, s.openStores()).IsZero() {
		failSimulation(errDataLost, "the seal stores do not open archived epoch %d, or it is unconfirmed: %t", view.Epoch, restored.IsUnconfirmed)
	}
}

func TestArchiveOpensAfterAMissingOrOldRepositoryWasMounted(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	runScenarioSeeds(t, func(s *simulator) {
		s.recordsArchive, s.network.isUnreliable = true, true
		injectFault := func() {
			if s.drawEvent(2 * time.Second) {
				s.injectTransientFault()
			}
		}
		var oldFiles map[string][]byte
		for range 4 {
			// A copy is detectably old once the state has recorded a later sequence.
			s.runUntil("the archive is recorded", func() bool { return s.oracle.newest.Archive.Sequence != 0 })
			if s.drawChance(0.7) {
				oldFiles = maps.Clone(s.repository.files)
			}
			copiedSequence := s.oracle.newest.Mark.Sequence
			for s.oracle.newest.Archive.Sequence <= copiedSequence {
				s.runWorkload(time.Second, injectFault)
				if s.now > livenessTimeout {
					failSimulation(errStuck, "the archive stays at sequence %d; %s", copiedSequence, s.describeNodes())
				}
			}
			s.runOnWrongRepository(oldFiles, injectFault)
			oldFiles = nil
		}
		s.endFaults()
		s.waitUntilSettled()
	})
}
