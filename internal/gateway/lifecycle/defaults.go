package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harbornote/shredstore/internal/api/placement"
	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/userdata"
)

var errDefaultsRenewed = fmt.Errorf("a recovery has undone a change of the default lifecycle rules: %w", wire.ErrUnavailable)

// confirmDefaults returns errRulesChanged unless generation was in effect at some moment during the call.
func confirmDefaults(r *userdata.Request, generation int64) error {
	if _, err := r.Storage.FetchDefaultRuleHistory(r.Context, time.Now()); err != nil {
		return err
	}
	if r.GetParsedDefaults().GetGeneration() != generation {
		return errRulesChanged
	}
	return nil
}

// synchronizeDefaults updates the gateway or the user's partition, after that has refused an expiry by generation.
func synchronizeDefaults(r *userdata.Request, generation int64) error {
	if err := confirmDefaults(r, generation); err != nil {
		return err
	}
	err := r.Storage.SetDefaultsGeneration(r.Context, r.KeyHandle.StorageID(), generation)
	if !errors.Is(err, storageapi.ErrDefaultsDiffer) {
		return err
	}
	// Either the defaults have just changed, or the controller has lost the partition's generation.
	state, err := r.CallDefaultsSwap(r.Context, placement.BucketDefaultsSwap{})
	current := r.ParseStoredDefaults(&state)
	if err != nil || current.GetGeneration() != generation {
		return err
	}
	if err = r.StartDefaultsGeneration(r.Context, &state, current, current.Lifecycle); err == nil {
		_, _, err = r.SwapDefaults(r.Context, state)
	}
	return cmp.Or(err, errDefaultsRenewed)
}
