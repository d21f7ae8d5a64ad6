package bench

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"sort"
	"time"

	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
)

// reuseObjects adds to the model the notes that a setup-only run stored for the users
// from firstUser up to endUser. No run deletes them, so any number of runs can follow.
func (r *run) reuseObjects(firstUser, endUser uint32) (err error) {
	noteCount := r.config.PreloadCount
	if noteCount == 0 {
		if noteCount, err = r.countPreloadedNotes(r.getMostPopularUser()); err != nil {
			return fmt.Errorf("count the preloaded objects: %w", err)
		}
	}
	if noteCount == 0 {
		return fmt.Errorf("the users of --user-prefix %s have no preloaded objects; run --preload N --setup-only first", r.config.UserPrefix)
	}
	r.names.sharedNoteCount = uint32(noteCount)
	for user := firstUser; user < endUser; user++ {
		r.objects.AddStoredNotes(user, noteCount)
	}
	return nil
}

// countPreloadedNotes searches for the first index that the user lacks.
func (r *run) countPreloadedNotes(user uint32) (noteCount int, err error) {
	c, release := r.takeTaskConnection(0)
	defer release()
	r.names.sharedNoteCount = math.MaxUint32
	noteCount = sort.Search(neverWrittenIndex, func(index int) bool {
		c.op = operation{deadline: time.Now().Add(r.config.Timeout)}
		r.beginOperation(&c.op, report.Read, model.Object{User: user, Index: uint32(index)})
		response, exchangeErr := r.exchangeMessages(c)
		if exchangeErr == nil && response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotFound {
			exchangeErr = newStatusError(response)
		}
		err = cmp.Or(err, exchangeErr)
		return response.StatusCode != http.StatusOK
	})
	return noteCount, err
}

func (r *run) isReused(object model.Object) bool {
	return r.config.ReusesObjects && r.names.isShared(object)
}
