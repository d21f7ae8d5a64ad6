package archive

import (
	"context"
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/backup/repository"
	"github.com/harbornote/shredstore/internal/keyservice/state"
)

// Archive is the key archive of one cluster.
type Archive struct {
	Repository repository.Repository
	Cluster    wire.ClusterID
}

// chain is the newest complete base and the segments that continue it.
type chain struct {
	// manifest is zero if the archive has no complete base.
	manifest     file
	segments     []file
	end          state.Mark
	baseBytes    int64
	segmentBytes int64
	// gap is a later file that needs a missing one, if there is one.
	gap *file
}

func (a Archive) visitFiles(ctx context.Context, visit func(parsed file, sizeBytes int64)) error {
	listed, err := a.Repository.List(ctx, getClusterPrefix(a.Cluster))
	for _, stored := range listed {
		if parsed, isValid := parseName(a.Cluster, stored.Name); isValid {
			visit(parsed, stored.SizeBytes)
		}
	}
	return err
}

// findChain relies on the order of names: incarnations ascend and, in each,
// base parts precede manifests, which precede segments.
func (a Archive) findChain(ctx context.Context) (found chain, err error) {
	baseBytes, partCounts := map[state.Mark]int64{}, map[state.Mark]int{}
	err = a.visitFiles(ctx, func(parsed file, sizeBytes int64) {
		switch {
		case parsed.kind == KindBasePart:
			baseBytes[parsed.end] += sizeBytes
			partCounts[parsed.end]++
		case parsed.kind == KindManifest && partCounts[parsed.end] < parsed.partIndex:
			found.gap = &parsed
		case parsed.kind == KindManifest:
			found = chain{manifest: parsed, end: parsed.end, baseBytes: baseBytes[parsed.end]}
		case parsed.incarnation != found.manifest.incarnation || parsed.end.Sequence <= found.end.Sequence:
		case parsed.start == found.end || parsed.start.Sequence < found.end.Sequence:
			// Segments overlap if a deposed leader was still writing.
			found.segments, found.end = append(found.segments, parsed), parsed.end
			found.segmentBytes += sizeBytes
		case found.gap == nil:
			found.gap = &parsed
		}
	})
	return found, err
}

func (a Archive) writeFile(ctx context.Context, described file, body []byte) error {
	name := described.getName(a.Cluster)
	return a.Repository.Put(ctx, name, encodeFile(name, described.kind, body))
}

func (a Archive) readFile(ctx context.Context, described file) ([]byte, error) {
	name := described.getName(a.Cluster)
	content, err := a.Repository.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	_, body, err := DecodeFile(name, content)
	return body, err
}

// Restored is a state that was read from the archive.
type Restored struct {
	// State has the applied index 0, as the start of a new Raft group.
	State *state.State
	// UnusedFile names the first file that follows a missing one, if any.
	UnusedFile string
}

// Restore fills the empty store of config with the newest archived state.
// reportProgress receives the bytes read so far and their total.
func (a Archive) Restore(ctx context.Context, config state.Config, reportProgress func(doneBytes, totalBytes int64)) (Restored, error) {
	found, err := a.findChain(ctx)
	if err != nil {
		return Restored{}, err
	}
	if found.manifest.kind == 0 {
		return Restored{}, fmt.Errorf("the repository has no complete base of the key archive under %s: %w", getClusterPrefix(a.Cluster), wire.ErrNotFound)
	}
	var doneBytes int64
	readFile := func(described file) ([]byte, error) {
		body, err := a.readFile(ctx, described)
		doneBytes += int64(len(body))
		reportProgress(doneBytes, found.baseBytes+found.segmentBytes)
		return body, err
	}
	if err := importBase(config.Store, found.manifest, readFile); err != nil {
		return Restored{}, err
	}
	var restored Restored
	restored.State, err = state.Open(config)
	for index := 0; index < len(found.segments) && err == nil; index++ {
		err = replaySegment(restored.State, found.segments[index], readFile)
	}
	if err != nil {
		return Restored{}, err
	}
	if found.gap != nil {
		restored.UnusedFile = found.gap.getName(a.Cluster)
	}
	_, err = restored.State.Apply(0, nil)
	return restored, err
}

func importBase(store state.Store, manifest file, readFile func(file) ([]byte, error)) error {
	if _, err := readFile(manifest); err != nil {
		return err
	}
	for index := range manifest.partIndex {
		chunk, err := readFile(file{kind: KindBasePart, incarnation: manifest.incarnation, end: manifest.end, partIndex: index})
		if err != nil {
			return err
		}
		if err := state.ImportChunk(store, chunk); err != nil {
			return err
		}
	}
	return nil
}

func replaySegment(current *state.State, segment file, readFile func(file) ([]byte, error)) error {
	body, err := readFile(segment)
	if err != nil {
		return err
	}
	commands, err := DecodeSegment(body)
	for index := current.View().Mark.Sequence - segment.start.Sequence; index < uint64(len(commands)) && err == nil; index++ {
		_, err = current.Apply(0, commands[index])
	}
	if err == nil && current.View().Mark != segment.end {
		err = fmt.Errorf("key archive file %s belongs to another history: %w", segment.getName(current.Cluster()), wire.ErrCorrupt)
	}
	return err
}
