package core

import (
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. It drops the debug and info levels, which
// describe every vote of every group.
type raftLogger struct{ Logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) {
	l.Logger.Warn("raft warning", "detail", fmt.Sprint(values...))
}
func (l raftLogger) Error(values ...any) {
	l.Logger.Error("raft error", "detail", fmt.Sprint(values...))
}
func (l raftLogger) Fatal(values ...any) { l.Panic(values...) }
func (raftLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
