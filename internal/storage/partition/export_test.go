package partition

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/internal/sys/virtualtime"
)

// exportWithChunks converts a snapshot to a backup stream of format 1, in which each record's chunks follow it.
func (n *testNode) exportWithChunks(ctx context.Context, sinceIndex uint64, output io.Writer) (export.Header, error) {
	r := n.getReplica()
	view, err := r.openPinnedView(ctx, 0)
	if err != nil {
		return export.Header{}, err
	}
	defer view.Close()
	input, snapshot := io.Pipe()
	var exporting sync.WaitGroup
	defer exporting.Wait()
	defer input.Close()
	exporting.Go(func() {
		snapshot.CloseWithError(r.exportView(ctx, view.View, export.Header{SinceIndex: sinceIndex, ReplicaState: []byte{1}}, snapshot))
	})
	reader := testutil.RequireValue(export.NewReader(input))
	header := reader.Header()
	header.ReplicaState = nil
	writer := testutil.RequireValue(export.NewWriter(output, header))
	err = export.VisitItems(reader, func(item *export.Item) error {
		if item.Kind > export.KindRecord || (item.Record.Deleted && header.SinceIndex == 0) {
			return nil
		}
		err := writer.WriteItem(item)
		for id := range storageapi.EnumerateChunks(item.User, item.Record.Blobs...) {
			chunk, readErr := r.appendPinnedChunk(ctx, view, nil, id)
			err = errors.Join(err, readErr, writer.WriteChunk(chunk))
		}
		return err
	})
	return header, errors.Join(err, writer.Close())
}

func (c *testCluster) exportPartition(sinceIndex uint64) ([]byte, export.Header) {
	c.t.Helper()
	leader, _ := c.findLeader()
	var stream bytes.Buffer
	header, err := leader.exportWithChunks(c.t.Context(), sinceIndex, &stream)
	testutil.RequireNoError(c.t, err)
	return stream.Bytes(), header
}

func (c *testCluster) expectImport(options export.ImportOptions, expected export.ImportSummary, streams ...[]byte) {
	c.t.Helper()
	var chain []*export.Reader
	for _, stream := range streams {
		reader, err := export.NewReader(bytes.NewReader(stream))
		testutil.RequireNoError(c.t, err)
		chain = append(chain, reader)
	}
	source, err := export.Merge(chain...)
	testutil.RequireNoError(c.t, err)
	if summary, err := export.Import(c.t.Context(), c.keyClient, source, options); err != nil || summary != expected {
		c.t.Fatalf("summary = %+v, error = %v, expected %+v", summary, err, expected)
	}
}

func TestImportReportsObjectsThatNewerRulesMayHaveExpired(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const replaced, current = 1000, 2000
		c, user, tomorrow := newTestCluster(t, 1, newSmallConfig()), newUser(1), time.Now().Unix()+86400
		commit := storageapi.Commit{User: user, NewConfig: storageapi.JoinConfig(storageapi.RuleHistory{0, replaced, current}, []byte("config"))}
		for index, expiry := range []storageapi.Expiry{
			{At: tomorrow, BucketGeneration: replaced},
			{BucketGeneration: replaced, NotBefore: 1},
			{At: tomorrow, BucketGeneration: current},
			{At: tomorrow, BucketGeneration: replaced, NotBefore: tomorrow},
		} {
			expiry.Source = storageapi.SourceBucketRules
			commit.Mutations = append(commit.Mutations, storageapi.Mutation{Key: newKey(index), Value: []byte("value"), Expiry: expiry})
		}
		c.commit(commit)
		stream, _ := c.exportPartition(0)
		for _, isDryRun := range []bool{true, false} {
			c.expectImport(export.ImportOptions{DryRun: isDryRun, HasUnsweptUsers: true}, export.ImportSummary{UnorderedObjects: 2, ExistingObjects: 2}, stream)
			c.expectImport(export.ImportOptions{DryRun: isDryRun}, export.ImportSummary{ExistingObjects: 4}, stream)
		}
	})
}

// emptyStateTarget is a first incarnation whose objects have no noncurrent versions.
type emptyStateTarget struct{ export.Target }

func (emptyStateTarget) GetFilledIndex(wire.StorageID) (uint64, error) { return 0, nil }

func (emptyStateTarget) ReadObjectState(wire.StorageID, []byte) (export.ObjectState, error) {
	return export.ObjectState{}, nil
}

func TestImportIntoALostSpanReportsAnObjectThatNewerRulesMayHaveExpired(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const replaced, current = 1000, 2000
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.commit(storageapi.Commit{
			User: user, NewConfig: storageapi.JoinConfig(storageapi.RuleHistory{0, replaced, current}, []byte("config")),
			Mutations: []storageapi.Mutation{{
				Key: newKey(1), Meta: storageapi.VersionLabel{}.Append(nil), Value: []byte("value"),
				Expiry: storageapi.Expiry{At: time.Now().Unix() + 86400, Source: storageapi.SourceBucketRules, BucketGeneration: replaced},
			}},
		})
		stream, _ := c.exportPartition(0)
		options := export.ImportOptions{Target: emptyStateTarget{}, LostSpans: storageapi.SpanSet{storageapi.NewPrefixSpan(user, nil)}}
		c.expectImport(options, export.ImportSummary{}, stream)
		options.HasUnsweptUsers = true
		c.expectImport(options, export.ImportSummary{UnorderedObjects: 1}, stream)
	})
}

func TestIncrementalExportsRestoreOntoAnotherPartitionCount(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased, photo := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2), newValue(1, 300_000)
		c.commit(newBlobPut(user, newKey(0), c.uploadChunks(user, photo, photo[:10])))
		c.commit(newPut(user, newKey(1), []byte("old")))
		c.commit(newPut(user, newKey(2), []byte("deleted")))
		c.commit(newPut(erased, newKey(1), []byte("secret")))
		c.commit(storageapi.Commit{User: user, NewConfig: []byte("config")})
		full, header := c.exportPartition(0)
		c.commit(newPut(user, newKey(1), []byte("new")))
		c.commit(newDelete(user, newKey(2)))
		c.fenceUser(erased)
		incremental, _ := c.exportPartition(header.Index)
		if len(incremental) > 500 {
			t.Errorf("incremental export of three small changes has %d bytes", len(incremental))
		}

		restored := newTestCluster(t, 3, newSmallConfig())
		restored.expectImport(export.ImportOptions{}, export.ImportSummary{RestoredObjects: 2, Fences: 1}, full, incremental)
		restored.expectChunks(user, newKey(0), photo, photo[:10])
		restored.expectValue(user, newKey(1), []byte("new"))
		restored.expectValue(user, newKey(2), nil)
		if config, err := restored.client.GetConfig(t.Context(), user); err != nil || string(config.Value) != "config" {
			t.Errorf("config = %q, error = %v", config.Value, err)
		}
		_, err := restored.client.Get(t.Context(), erased, newKey(1))
		testutil.RequireError(t, err, wire.ErrErased)
	})
}

func TestImportTreatsObjectsAsUnitsAndFencesWin(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user, erased, versionKey := newTestCluster(t, 1, newSmallConfig()), newUser(1), newUser(2), append(newKey(1), 'v')
		c.commit(newPut(user, newKey(1), []byte("old")))
		c.commit(newPut(user, newKey(2), []byte("lost")))
		c.commit(newBlobPut(erased, newKey(1), c.uploadChunks(erased, []byte("secret"))))
		backup, _ := c.exportPartition(0)
		c.commit(newDelete(user, newKey(1)))
		c.commit(newPut(user, versionKey, []byte("newer version")))
		c.commit(newDelete(user, newKey(2)))
		c.fenceUser(erased)

		summary := export.ImportSummary{RestoredObjects: 1, ExistingObjects: 1, ErasedObjects: 1}
		c.expectImport(export.ImportOptions{DryRun: true}, summary, backup)
		c.expectValue(user, newKey(2), nil)
		c.expectImport(export.ImportOptions{}, summary, backup)
		c.expectValue(user, newKey(1), nil)
		c.expectValue(user, newKey(2), []byte("lost"))

		onlyUser := func(candidate wire.StorageID) bool { return candidate == user }
		c.expectImport(export.ImportOptions{Overwrite: true, IncludeUser: onlyUser}, export.ImportSummary{RestoredObjects: 2}, backup)
		c.expectValue(user, newKey(1), []byte("old"))
		c.expectValue(user, versionKey, nil)
	})
}

func TestSlowExportKeepsItsValuesWithoutStoppingReclamation(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		const recordCount, valueBytes = 12, 1 << 20
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		for number := range recordCount {
			c.commit(newPut(user, newKey(number), newValue(number, valueBytes)))
		}
		leader, _ := c.findLeader()
		testutil.WaitUntil(t, waitTimeout, "reclamation has seen the records", func() bool { return leader.server.GetUsage().RecordCount == recordCount })
		input, output := io.Pipe()
		defer input.Close()
		go func() {
			_, err := leader.exportWithChunks(t.Context(), 0, output)
			output.CloseWithError(err)
		}()
		reader, err := export.NewReader(input)
		testutil.RequireNoError(t, err)
		for number := range recordCount {
			c.commit(newDelete(user, newKey(number)))
		}
		testutil.WaitUntil(t, waitTimeout, "reclamation has seen the deletions", func() bool { return leader.server.GetUsage().RecordCount == 0 })
		for number := range recordCount {
			if item, err := reader.Next(); err != nil || !bytes.Equal(item.Record.Value, newValue(number, valueBytes)) {
				t.Fatalf("record %d has a wrong value, error = %v", number, err)
			}
		}
	})
}

func TestRebuiltReplicaReportsDeletionsFromBeforeItsSnapshot(t *testing.T) {
	virtualtime.Run(t, func(t *testing.T) {
		c, user := newTestCluster(t, 1, newSmallConfig()), newUser(1)
		c.commit(newPut(user, newKey(1), []byte("deleted")))
		full, header := c.exportPartition(0)
		c.commit(newDelete(user, newKey(1)))
		c.changeVoters(c.startNewNode(), c.startNewNode(), c.startNewNode())

		changes, _ := c.scanAll(storageapi.Scan{User: user, Since: storageapi.PartitionPosition{Index: header.Index}})
		if len(changes) != 1 || !changes[0].Deleted {
			t.Errorf("changes = %+v, expected the deletion", changes)
		}
		incremental, _ := c.exportPartition(header.Index)
		c.expectImport(export.ImportOptions{}, export.ImportSummary{}, full, incremental)
	})
}
