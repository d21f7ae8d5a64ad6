package archive

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/crypto/seal"
	"github.com/harbornote/shredstore/internal/keyservice/state"
	"github.com/harbornote/shredstore/receipt"
)

// maxFetchCount bounds the files that a restore has requested and not yet applied.
// A file has at most about maxSegmentBytes.
const maxFetchCount = 32

// minCachedReplayBytes of segments take longer to replay than the caches of a small state take to load.
const minCachedReplayBytes = 16 << 20

// ErrGap means that the archive has files that follow a missing one.
var ErrGap = fmt.Errorf("the key archive has a gap: %w", wire.ErrNotFound)

// ErrRolledBack means that the repository lacks files that it once held.
var ErrRolledBack = fmt.Errorf("the repository was rolled back, so a newer key archive may exist: %w", wire.ErrStale)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	// AllowsGap accepts the state before a missing file, instead of ErrGap.
	AllowsGap bool
	// Pin, unless it is zero, names the members that must have signed the archive.
	Pin seal.SignersPin
	// ReportProgress, if set, receives the bytes read so far and their total.
	ReportProgress func(doneBytes, totalBytes int64)
}

// Restored is a state that was read from the archive.
type Restored struct {
	// State has the applied index 0, as the start of a new Raft group.
	State *state.State
	// UnusedFile names the first file that follows a missing one, if any.
	UnusedFile string
	// IsUnconfirmed means that the key service found this repository rolled back.
	IsUnconfirmed bool
}

// Restore fills the empty store of config with the newest archived state.
func (a Archive) Restore(ctx context.Context, config state.Config, options RestoreOptions) (restored Restored, err error) {
	found, err := a.listFiles(ctx)
	if err != nil {
		return Restored{}, err
	}
	if found.manifest.kind == 0 {
		return Restored{}, fmt.Errorf("the repository has no complete base of the key archive under %s: %w", getClusterPrefix(a.Cluster), wire.ErrNotFound)
	}
	if unused, hasGap := found.findUnusedFile(); hasGap {
		if restored.UnusedFile = unused.getName(a.Cluster); !options.AllowsGap {
			return Restored{}, fmt.Errorf("the archive file before %s is missing, so the changes from sequence %d to %d would be lost: %w",
				restored.UnusedFile, found.end.Sequence+1, found.latest.end.Sequence, ErrGap)
		}
	}
	if found.manifest.partIndex == 0 {
		return Restored{}, fmt.Errorf("key archive file %s names no base part: %w", found.manifest.getName(a.Cluster), wire.ErrCorrupt)
	}
	var doneBytes int64
	signedFiles := map[receipt.PublicKey]string{}
	restored.State, err = a.restoreChain(ctx, config, &found.chain, func(fetched fetchedFile) {
		signedFiles[fetched.signer] = fetched.getName(a.Cluster)
		if doneBytes += int64(len(fetched.body)); options.ReportProgress != nil {
			options.ReportProgress(doneBytes, found.baseBytes+found.segmentBytes)
		}
	})
	if err != nil {
		return Restored{}, err
	}
	if options.Pin != (seal.SignersPin{}) {
		if err := checkSigners(restored.State, options.Pin, signedFiles); err != nil {
			return Restored{}, err
		}
	}
	restored.IsUnconfirmed = found.isUnconfirmed
	_, err = restored.State.Apply(0, nil)
	return restored, err
}

type fetchedFile struct {
	file
	body   []byte
	signer receipt.PublicKey
	err    error
}

// fetchFiles reads files concurrently and yields them in order.
func (a Archive) fetchFiles(ctx context.Context, files []file) iter.Seq[fetchedFile] {
	return func(yield func(fetchedFile) bool) {
		var fetches sync.WaitGroup
		defer fetches.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var results []chan fetchedFile
		for ; len(files)+len(results) > 0; results = results[1:] {
			for ; len(files) > 0 && len(results) < maxFetchCount; files = files[1:] {
				fetched, result := fetchedFile{file: files[0]}, make(chan fetchedFile, 1)
				results = append(results, result)
				fetches.Go(func() {
					fetched.body, fetched.signer, fetched.err = a.readFile(ctx, fetched.file)
					result <- fetched
				})
			}
			if !yield(<-results[0]) {
				return
			}
		}
	}
}

// restoreChain imports the base and replays the segments. It passes each file that it has read to observe.
func (a Archive) restoreChain(ctx context.Context, config state.Config, found *chain, observe func(fetchedFile)) (*state.State, error) {
	files := found.listChainFiles()
	takeFile, stopFetching := iter.Pull(a.fetchFiles(ctx, files))
	defer stopFetching()
	err := state.Import(ctx, config.Store, func(yield func([]byte, error) bool) {
		for range len(files) - len(found.segments) {
			fetched, _ := takeFile()
			if observe(fetched); (fetched.kind != KindManifest || fetched.err != nil) && !yield(fetched.body, fetched.err) {
				return
			}
		}
	})
	if err != nil {
		return nil, err
	}
	current, err := state.Open(config)
	if err != nil {
		return nil, err
	}
	if err := a.checkEnd(current, found.manifest); err != nil {
		return nil, err
	}
	// The caches only speed up the replay, which returns any error of the store.
	loadingContext, stopLoading := context.WithCancel(ctx)
	var loading sync.WaitGroup
	defer loading.Wait()
	defer stopLoading()
	if found.segmentBytes >= minCachedReplayBytes {
		loading.Go(func() { _ = current.LoadCaches(loadingContext) })
	}
	for range found.segments {
		fetched, _ := takeFile()
		if err = fetched.err; err == nil {
			err = cmp.Or(replaySegment(current, fetched), a.checkEnd(current, fetched.file))
		}
		if err != nil {
			return nil, err
		}
		observe(fetched)
	}
	return current, nil
}

func (a Archive) checkEnd(current *state.State, applied file) error {
	if current.View().Mark != applied.end {
		return fmt.Errorf("key archive file %s belongs to another history: %w", applied.getName(a.Cluster), wire.ErrCorrupt)
	}
	return nil
}

func replaySegment(current *state.State, segment fetchedFile) error {
	commands, err := DecodeSegment(segment.body)
	for index := current.View().Mark.Sequence - segment.start.Sequence; index < uint64(len(commands)) && err == nil; index++ {
		_, err = current.Apply(0, commands[index])
	}
	return err
}
