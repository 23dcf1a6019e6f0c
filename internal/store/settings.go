package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// A store keeps no settings of its own, and believes none that it is told of: a disk or a query node may have them from
// a history that was given up. Word of other settings only makes each shard's leader ask the leader of the deciding shard.

const (
	// methodDecided is that question. Only stores may ask it.
	methodDecided = "decided"
	// checkTimeout bounds one round of asking and adopting. Another begins with the next poll.
	checkTimeout = 2 * time.Second
	// widenAfter is how long the question waits for the stores that should have the deciding shard.
	widenAfter = checkTimeout / 4
)

// settingsKeeper is the state of a store's part in keeping the cluster's settings.
type settingsKeeper struct {
	doubt    chan struct{} // holds a token while the shards that this store leads should ask
	deciding chan struct{} // holds a token during a change, so that each is made to what the last has left
	stop     context.CancelFunc
	running  sync.WaitGroup

	mu     sync.Mutex
	logged settings.Settings
	// A shard that this store leads has awaited a floor since awaitedSince, and may ask for it again from askAgain on.
	awaitedSince, askAgain time.Time
}

func (k *settingsKeeper) check() {
	select {
	case k.doubt <- struct{}{}:
	default:
	}
}

// awaitFloor asks for the next floor, and ever more rarely, since a deciding shard that has been down may take long over it.
func (k *settingsKeeper) awaitFloor(awaited bool, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case !awaited:
		k.awaitedSince, k.askAgain = time.Time{}, time.Time{}
	case !now.Before(k.askAgain):
		if k.awaitedSince.IsZero() {
			k.awaitedSince = now
		}
		k.askAgain = now.Add(min(now.Sub(k.awaitedSince)/2, time.Minute))
		k.check()
	}
}

// keepSettings starts to ask whenever there is a doubt, until Close.
func (n *Node) keepSettings() {
	n.config.Server.Handle(methodDecided, n.handleDecided)
	ctx, stop := context.WithCancel(context.Background())
	n.settings.stop = stop
	n.settings.running.Go(func() {
		for {
			select {
			case <-n.settings.doubt:
				n.checkSettings(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
}

// ledShards returns the replicas that this store leads, but for the deciding shard's.
func (n *Node) ledShards() []*shard.Replica {
	return slices.DeleteFunc(n.Shards(), func(r *shard.Replica) bool { return r.ID == settings.DecidingShard || !r.Status().Leader })
}

// hearOfSettings takes those of a query node as a hint.
func (n *Node) hearOfSettings(s settings.Settings) {
	n.hearOfVersion(s.ClusterVersion)
	n.settings.awaitFloor(slices.ContainsFunc(n.Shards(), func(r *shard.Replica) bool { return r.AwaitsFloor() && r.Status().Leader }), time.Now())
	if s.Version > 0 && slices.ContainsFunc(n.ledShards(), func(r *shard.Replica) bool { return r.Settings().Brief() != s }) {
		n.settings.check()
	}
}

func (n *Node) checkSettings(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var all sync.WaitGroup
	for _, r := range n.ledShards() {
		all.Go(func() { _ = n.adoptDecided(ctx, r) }) // or else the next poll brings the same doubt
	}
	all.Wait()
}

// adoptDecided has a replica that leads commit the cluster's settings, unless it has them.
func (n *Node) adoptDecided(ctx context.Context, r *shard.Replica) error {
	own := r.Settings()
	decided, err := n.askDecided(ctx, own)
	if err == nil && decided != own {
		_, err = r.ProposeSettings(ctx, decided)
	}
	return err
}

// A decision answers methodDecided: with the settings, or from a store that does not lead, with its guess of who does.
type decision struct {
	settings settings.Settings
	leader   string
}

// askDecided returns the cluster's settings, for a shard that goes by own. It asks the stores that should have the deciding
// shard, and whoever they say leads it. While the shard moves they may know nothing, or be silent, so it then asks all that may have it.
func (n *Node) askDecided(ctx context.Context, own settings.Settings) (settings.Settings, error) {
	if r := n.Shard(settings.DecidingShard); r != nil && r.Status().Leader {
		return n.decidedFor(ctx, own)
	}
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	answers := make(chan decision)
	asked := map[string]bool{}
	ask := func(store string) {
		if store == "" || store == n.config.Name || asked[store] {
			return
		}
		asked[store] = true
		calls.Go(func() {
			select {
			case answers <- n.callDecided(ctx, store, own):
			case <-ctx.Done():
			}
		})
	}
	ask(n.decidingLeader())
	t := n.topology.Load()
	for _, store := range t.Shards[settings.DecidingShard] {
		ask(store)
	}
	widen := sync.OnceFunc(func() {
		for _, store := range t.Candidates(settings.DecidingShard) {
			ask(store)
		}
	})
	overdue := time.After(widenAfter)
	for answered := 0; answered < len(asked); {
		select {
		case <-overdue:
			widen()
		case answer := <-answers:
			if answer.settings.Version > 0 {
				return answer.settings, nil
			}
			ask(answer.leader)
			answered++
			if answered == len(asked) {
				widen()
			}
		case <-ctx.Done():
			return settings.Settings{}, ctx.Err()
		}
	}
	return settings.Settings{}, errors.New("the deciding shard has no leader in reach")
}

// decidingLeader returns this store's guess, or "".
func (n *Node) decidingLeader() string {
	if group := n.raft.Group(settings.DecidingShard); group != nil {
		return group.Status().LeaderName
	}
	return ""
}

// callDecided returns the zero decision if the call fails.
func (n *Node) callDecided(ctx context.Context, store string, own settings.Settings) decision {
	peer := n.config.Peers.Apart(store)
	defer peer.HangUp() // or else every store would ping the deciding shard's for ever
	reply, err := peer.Call(ctx, methodDecided, encodeSettings(own))
	if err != nil {
		return decision{}
	}
	d := wire.NewDecoder(reply)
	var answer decision
	if answer.leader = d.String(); answer.leader == "" {
		answer.settings = settings.Decode(d)
	}
	if d.Finish() != nil {
		return decision{}
	}
	return answer
}

func (n *Node) handleDecided(ctx context.Context, request []byte) ([]byte, error) {
	own, err := decodeSettings(request)
	if err != nil {
		return nil, err
	}
	var e wire.Encoder
	if leader := n.decidingLeader(); leader != "" && leader != n.config.Name {
		e.String(leader)
		return e.B, nil
	}
	decided, err := n.decidedFor(ctx, own)
	e.String("")
	decided.Encode(&e)
	return e.B, err
}

// decidedFor returns the cluster's settings, in a version that a shard which goes by own will adopt. If own is from
// another history, the deciding shard first commits its values again under a higher version, with those of own that protect samples.
func (n *Node) decidedFor(ctx context.Context, own settings.Settings) (settings.Settings, error) {
	return n.decide(ctx, func(s settings.Settings) settings.Settings {
		if s.WentBackFrom(own) {
			n.config.Logger.Warn("shard 0 has gone back to earlier settings than another shard has: those that protect samples hold; check the others with `fanout settings`",
				"earlier", s.Values().Text(), "later", own.Values().Text())
			return s.Succeeding(own)
		}
		return s
	})
}

// handleSettings takes a query node's change if it has the next version, and answers with the settings in force.
func (n *Node) handleSettings(ctx context.Context, request []byte) ([]byte, error) {
	proposed, err := decodeSettings(request)
	if err != nil {
		return nil, err
	}
	if proposed.Version == 0 {
		return nil, failure.New(failure.BadData, "the proposed settings have no version")
	}
	if err := n.checkLocalRetention(proposed); err != nil {
		return nil, err
	}
	decided, err := n.decide(ctx, func(s settings.Settings) settings.Settings {
		if proposed.Version == s.Version+1 {
			return proposed
		}
		return s
	})
	return encodeSettings(decided), err
}

func (n *Node) handleExpiry(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	id := d.Int()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	r, err := n.serving(id)
	if err != nil {
		return nil, err
	}
	if !r.Status().Leader {
		return nil, failure.New(failure.Unavailable, "%s does not lead shard %d", n.config.Name, id)
	}
	x, err := r.Expiry(ctx)
	return x.Encode(), err
}

func (n *Node) handleDueCut(context.Context, []byte) ([]byte, error) {
	r, err := n.serving(settings.DecidingShard)
	if err != nil {
		return nil, err
	}
	s := r.Status()
	return write.DueCut{SettingsVersion: s.SettingsVersion, Horizons: s.DueCut, DeletedBefore: s.LacksBefore}.Encode(), nil
}

// decide has the deciding shard, which this store must lead, commit what change makes of its settings. It may call change twice.
func (n *Node) decide(ctx context.Context, change func(settings.Settings) settings.Settings) (settings.Settings, error) {
	r, err := n.running(settings.DecidingShard)
	if err != nil {
		return settings.Settings{}, err
	}
	// An entry that changes nothing shows that this store still leads, and follows any change whose caller has left.
	plan := func() (s, next settings.Settings, err error) {
		if s, err = r.ProposeSettings(ctx, r.Settings()); err != nil {
			return s, s, err
		}
		return s, n.withRows(change(s)), nil
	}
	// All shards ask at once, and nearly always change nothing. In turn, each would wait for the commits of all before it.
	if s, next, err := plan(); next == s {
		return s, err
	}
	select {
	case n.settings.deciding <- struct{}{}:
		defer func() { <-n.settings.deciding }()
	case <-ctx.Done():
		return settings.Settings{}, ctx.Err()
	}
	s, next, err := plan()
	if next == s {
		return s, err
	}
	next.Version = max(next.Version, s.Version+1)
	if history := r.Status().History; r.HasGoneBack() && history != s.Fork.History && next.ClusterVersion >= version.V5 {
		next.Fork = settings.Fork{History: history, After: s.Version}
	}
	return r.ProposeSettings(ctx, next)
}

func encodeSettings(s settings.Settings) []byte {
	var e wire.Encoder
	s.Encode(&e)
	return e.B
}

func decodeSettings(b []byte) (settings.Settings, error) {
	d := wire.NewDecoder(b)
	s := settings.Decode(d)
	if err := d.Finish(); err != nil {
		return settings.Settings{}, err
	}
	return s, nil
}

// firstSettings returns what a shard's entries offer, which only its first entry adopts. They come from the flags,
// and the deciding shard makes them version 1.
func (n *Node) firstSettings(id int) settings.Settings {
	s := settings.Initial(n.config.Flags)
	s.ClusterVersion = n.config.Peers.Version().Get()
	if s.ClusterVersion >= version.V4 {
		s.FoundedAt = s.ClusterVersion
	} else {
		s.Placement, s.HAHistory = 0, 0 // Release 0.3.0 would drop them.
	}
	if s.ClusterVersion < version.V4 || n.config.Bucket.Place == nil {
		s.LocalRetention = 0
	}
	if id == settings.DecidingShard {
		s = n.withRows(s)
		s.Version, s.BornWithRows = 1, s.HasRows
	}
	return s
}

// settingsInForce returns those of the first replica that serves, which is the deciding shard's if that does, and logs
// any change. Their version is 0 if there are none.
func (n *Node) settingsInForce() settings.Settings {
	replicas := n.Shards()
	i := slices.IndexFunc(replicas, func(r *shard.Replica) bool { return r.Status().Serving || r.Status().CatchingUp })
	if i < 0 {
		return settings.Settings{}
	}
	n.settings.mu.Lock()
	defer n.settings.mu.Unlock()
	s := replicas[i].Settings()
	s.Floors = settings.Floors{} // Only shards go by them.
	if s.Version > 0 && s != n.settings.logged {
		n.settings.logged = s
		n.config.Logger.Info("the cluster's settings", "version", s.Version, "values", s.Values().Text())
		for _, message := range n.ignoredFlags(s) {
			n.config.Logger.Warn(message + ": remove the flag, or change the setting with `fanout settings`")
		}
	}
	return s
}

// ignores reports whether the store was given a flag for a field, and s has another value.
func (n *Node) ignores(f settings.Field, s settings.Settings) bool {
	value, given := n.config.Flags[f.Name]
	return given && s.Version > 0 && value != f.Of(s)
}

// ignoredFlags describes each flag that disagrees with s.
func (n *Node) ignoredFlags(s settings.Settings) (messages []string) {
	for _, f := range settings.Fields {
		if n.ignores(f, s) {
			messages = append(messages, fmt.Sprintf("--%s %s is ignored, since the cluster's setting is %s", f.Name, f.Format(n.config.Flags[f.Name]), f.Format(f.Of(s))))
		}
	}
	return messages
}
