package state

import "github.com/harbornote/shredstore/internal/api/wire"

// AbortClosure makes RequestErasures refuse the subject's closures up to Closure. It never
// cancels one that is scheduled, so a late copy is harmless.
type AbortClosure struct {
	Subject wire.Subject `json:"subject"`
	Closure uint64       `json:"closure"`
}

func (c *AbortClosure) apply(tx *transaction) (any, error) {
	_, isErased, err := tx.inspectSubject(c.Subject)
	if err != nil || isErased {
		return nil, err
	}
	record, err := tx.GetSchedule(c.Subject)
	if err == nil && !record.IsClosed() && record.CancelledClosure < c.Closure {
		changed := record
		changed.CancelledClosure = c.Closure
		tx.updateSchedule(c.Subject, &record, &changed)
	}
	return nil, err
}
