package replica

import (
	"fmt"
	"log/slog"
	"strings"
	"time"
)

const (
	// awaitingLogs opens the Problem of a replica that polls its peers.
	awaitingLogs = "waiting to compare logs with "
	// awaitedEveryTicks spaces the lines that differ only in who is awaited, which changes with each of hundreds of answers.
	awaitedEveryTicks = int(30 * time.Second / tick)
)

// A loggedState is what a replica last wrote to the node's log about itself.
type loggedState struct {
	serving bool
	problem string
	tick    int
}

// logState logs the replica's state if it has changed.
func (g *Group) logState(serving bool, problem string) {
	last := g.logged
	if last.serving == serving && last.problem == problem {
		return
	}
	if strings.HasPrefix(last.problem, awaitingLogs) && strings.HasPrefix(problem, awaitingLogs) && g.core.ticks < last.tick+awaitedEveryTicks {
		return
	}
	g.logged = loggedState{serving, problem, g.core.ticks}
	g.logger.Info("replica changed state", "serving", serving, "problem", problem)
}

// raftLogger keeps Raft's panics and errors. The rest is routine here, or is
// logged in our own words.
type raftLogger struct{ to *slog.Logger }

func (raftLogger) Debug(...any)                     {}
func (raftLogger) Debugf(string, ...any)            {}
func (raftLogger) Info(...any)                      {}
func (raftLogger) Infof(string, ...any)             {}
func (raftLogger) Warning(...any)                   {}
func (raftLogger) Warningf(string, ...any)          {}
func (l raftLogger) Error(v ...any)                 { l.to.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any) { l.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(v ...any)                 { l.Panic(v...) }
func (l raftLogger) Fatalf(format string, v ...any) { l.Panicf(format, v...) }
func (raftLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
