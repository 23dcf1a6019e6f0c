package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// ErrLogReplaceable is wrapped in the error of a Start that cannot read the log, while all of the store's peers can
// read theirs. The caller may move LogDir away, and start again.
var ErrLogReplaceable = errors.New("the store's peers can replace its log")

// LogDir returns the folder of the log, under that of a Config.
func LogDir(dir string) string { return string(logIn(dir)) }

func (n *Node) logDisk() wal.Disk {
	if n.cfg.SetLogAside == nil {
		return logIn(n.cfg.Dir)
	}
	return wal.KeptDir{Dir: logIn(n.cfg.Dir), SetAside: func(fill func(wal.Dir) error) error {
		path, err := n.cfg.SetLogAside(func(dir string) error { return fill(logIn(dir)) })
		if err == nil {
			n.cfg.Logger.Error("the log fails its checksums, so a copy has been set aside before it is cut off", "keptIn", path)
		}
		return err
	}}
}

const (
	leastLogTries = 3
	mostLogTries  = 60
	logTryPause   = time.Second
)

// startCore tries again while the log cannot be read. Stores that all have that trouble answer no call
// meanwhile, so none of them gives its log up.
func (n *Node) startCore(disk wal.Disk) error {
	for try := 1; ; try++ {
		err := n.core.start(disk, int(cmp.Or(n.cfg.LogBytes, defaultLogBytes)), n.cfg.Marks, n.cfg.Topology)
		if !errors.Is(err, wal.ErrUnreadable) {
			return err
		}
		if try == 1 {
			n.cfg.Logger.Error("cannot read the log; will try again, and give it up only once all peers have theirs", "err", err)
		}
		if try >= leastLogTries {
			why := n.whyLogIsNeeded()
			if why == "" {
				return fmt.Errorf("%w: %w", ErrLogReplaceable, err)
			}
			if try == mostLogTries {
				return fmt.Errorf("%w; it is kept, since %s, or mend this disk", err, why)
			}
		}
		time.Sleep(logTryPause)
	}
}

// whyLogIsNeeded returns "" if every shard that may have been on this store can do without its log. That log cannot say
// who holds those shards, and the topology says only who should. So the configurations come from the peers' logs.
func (n *Node) whyLogIsNeeded() string {
	t := n.cfg.Topology
	found := map[int]configuration{}
	for shard := range t.Shards {
		if !slices.Contains(t.Candidates(shard), n.cfg.Name) {
			continue
		}
		r, lacking := n.holderWithoutLog(shard)
		switch found[shard] = r; {
		case r.index == 0 && n.isUnborn(shard, found):
		case r.index == 0:
			return fmt.Sprintf("no other store shows a log of shard %d: start those that have it", shard)
		case lacking != "":
			return lacking + " does not show a log of its own: start that store"
		}
	}
	return ""
}

// isUnborn reports whether the configuration of an ancestor shows that a shard has yet to split off.
func (n *Node) isUnborn(shard int, found map[int]configuration) bool {
	split := n.cfg.Topology.SplitOf(shard)
	if split == nil {
		return false
	}
	parent, asked := found[split.Parent]
	if !asked {
		parent, _ = n.holderWithoutLog(split.Parent)
		found[split.Parent] = parent
	}
	_, born := parent.births.of(shard)
	return !born && (parent.index > 0 || n.isUnborn(split.Parent, found))
}

// holderWithoutLog returns the newest committed configuration that it finds of a shard, and another store in that which
// shows no log. It names none if a quorum shows that the shard is not on this store.
func (n *Node) holderWithoutLog(shard int) (newest configuration, lacking string) {
	self, t := n.cfg.Name, n.cfg.Topology
	shown := map[string]excerpt{self: {}}
	for {
		needed := without(with(newest.holders, newest.outgoing), self)
		i := slices.IndexFunc(needed, func(name string) bool { return shown[name].last.index == 0 })
		elsewhere := !newest.needs(self) && newest.hasQuorum(func(name string) bool { return !shown[name].tip.configuration.before(newest) })
		if newest.index > 0 && (i < 0 || elsewhere) {
			return newest, ""
		}
		unasked := slices.DeleteFunc(slices.Concat(needed, t.Shards[shard], t.Candidates(shard)), func(name string) bool {
			_, asked := shown[name]
			return asked
		})
		if len(unasked) == 0 {
			if i >= 0 {
				lacking = needed[i]
			}
			return newest, lacking
		}
		x := n.logShownBy(unasked[0], shard)
		shown[unasked[0]] = x
		for _, r := range []configuration{x.start.configuration, x.tip.configuration} {
			if newest.before(r) {
				newest = r
			}
		}
	}
}

func (n *Node) logShownBy(store string, shard int) excerpt {
	ctx, cancel := context.WithTimeout(context.Background(), logTryPause)
	defer cancel()
	x, err := n.askExcerpt(ctx, shard, store, maxNumber)
	if err != nil {
		return excerpt{}
	}
	return x
}
