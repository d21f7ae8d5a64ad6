package multiraft

import "github.com/harbornote/shredstore/internal/faultswitch"

func (g *Group) ReadIndex(done func(index uint64, err error)) {
	if faultswitch.IsEnabled("read-without-quorum") {
		done(g.GetStatus().AppliedIndex, nil)
		return
	}
	g.ReadIndexUnwrapped(done)
}
