package partition

// This file compares a partition that has lost writes with the watermarks of its users in the key service.

import (
	"context"
	"fmt"
	"slices"

	"github.com/harbornote/shredstore/internal/api/export"
	"github.com/harbornote/shredstore/internal/api/keyapi"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/replication/transport"
)

func (t restoreTarget) FetchWatermarks(ctx context.Context, users wire.Range) (watermarks export.Watermarks, _ error) {
	// The first incarnation has every acknowledged change.
	if !t.server.canListUserStates() || t.getIncarnationOrder() == 0 {
		return nil, nil
	}
	for query := (keyapi.UserStateQuery{Users: users, ListsWatermarks: true}); ; {
		page, err := t.fetchUserStatePage(ctx, query)
		if err != nil {
			return nil, fmt.Errorf("list the watermarks of range %s: %w", query.Users, err)
		}
		if watermarks, query.Users.Start = append(watermarks, page.Watermarks...), page.Next; page.Next == (wire.StorageID{}) {
			return watermarks, nil
		}
	}
}

func (t restoreTarget) SuspendOutdatedRules(watermarks export.Watermarks) error {
	var commands []storageapi.Command
	for _, watermark := range watermarks {
		if watermark.RuleGeneration == 0 || t.partition.GetUser(watermark.User).IsFenced() {
			continue
		}
		// Only the command can read the config of a user whom a fill awaits.
		if config, _, err := t.partition.GetConfig(watermark.User); err != nil || export.ParseConfigValue(config).LacksRules(watermark.RuleGeneration) {
			commands = append(commands, storageapi.Command{
				Kind: storageapi.CommandSuspendOutdatedRules, Commit: storageapi.Commit{User: watermark.User}, Argument: uint64(watermark.RuleGeneration),
			})
		}
	}
	for batch := range slices.Chunk(commands, storageapi.MaxBatchCommands) {
		if err := t.commitCommands(batch); err != nil {
			return fmt.Errorf("check the lifecycle rules of %d users: %w", len(commands), err)
		}
	}
	return nil
}

// proposeEndOfRecovery proposes a batch with storageapi.CommandFinishRecovery, once no rules
// apply of which the surviving replica has missed the replacement.
func (s *Server) proposeEndOfRecovery(request transport.Request, partition wire.PartitionID) {
	r, err := s.beginCall(partition, request.Peer.Role)
	if err != nil {
		request.Reply(nil, err)
		return
	}
	defer s.calls.Done()
	target := restoreTarget{r}
	fill, err := target.GetFill(r.ctx)
	descriptor, _ := r.partition.GetDescriptor()
	var watermarks export.Watermarks
	if err == nil {
		watermarks, err = target.FetchWatermarks(r.ctx, descriptor.Range)
	}
	if err == nil {
		// The fill checks the users whom it awaits.
		err = target.SuspendOutdatedRules(slices.DeleteFunc(watermarks, func(watermark keyapi.UserWatermark) bool { return fill.IsAwaited(watermark.User) }))
	}
	if err != nil {
		request.Reply(nil, err)
		return
	}
	r.proposeRequest(request, request.Payload)
}
