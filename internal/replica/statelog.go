package replica

import (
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
	if strings.HasSuffix(problem, EditedTopology) && !g.core.advisedOfEdit {
		g.core.advisedOfEdit = true
		g.core.logger.Warn("waiting for all stores, since "+EditedTopology, "advice", EditedTopologyAdvice)
	}
	if strings.HasPrefix(last.problem, awaitingLogs) && strings.HasPrefix(problem, awaitingLogs) && g.core.ticks < last.tick+awaitedEveryTicks {
		return
	}
	g.logged = loggedState{serving, problem, g.core.ticks}
	g.logger.Info("replica changed state", "serving", serving, "problem", problem)
}
