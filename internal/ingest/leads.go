package ingest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A query node that takes HA senders' writes asks every shard now and then who leads their groups. That keeps its metrics up to
// date, and finds the shards that lack some pulses and so have another leader. It then promotes the leader of most shards.

// leadsEvery is longer than a write may take, so pulses that are on their way make no two rounds disagree.
const leadsEvery = 10 * time.Second

// One round in censusEvery also takes a census of the groups' targets.
const censusEvery = 3

// A leadWatch has what the shards have said in the last round.
type leadWatch struct {
	mu       sync.Mutex
	asked    time.Time
	leads    map[pairs.Group]pairs.Sender // by most shards
	disputed map[pairs.Group]bool
	rounds   int
	censuses pairs.Censuses
}

func (w *leadWatch) last() (map[pairs.Group]pairs.Sender, pairs.Censuses) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.leads, w.censuses
}

// due reports whether the caller is to make the next round. The censuses are for it to fill, and nil if it is to take none.
func (w *leadWatch) due() (_ pairs.Censuses, isDue bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.asked) < leadsEvery {
		return nil, false
	}
	if w.asked, w.rounds = time.Now(), w.rounds+1; w.rounds%censusEvery != 0 {
		return nil, true
	}
	return pairs.Censuses{}, true
}

// take takes in how many shards name each sender. It returns the leaders of the groups that were disputed in the round before too.
func (w *leadWatch) take(votes map[pairs.Group]map[pairs.Sender]int, censuses pairs.Censuses) (toPromote map[pairs.Group]pairs.Sender) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if censuses != nil {
		w.censuses = censuses
	}
	leads, disputed := map[pairs.Group]pairs.Sender{}, map[pairs.Group]bool{}
	toPromote = map[pairs.Group]pairs.Sender{}
	for group, shards := range votes {
		leads[group] = slices.MaxFunc(slices.Sorted(maps.Keys(shards)), func(a, b pairs.Sender) int { return cmp.Compare(shards[a], shards[b]) })
		if len(shards) > 1 && w.disputed[group] {
			toPromote[group] = leads[group]
		} else if len(shards) > 1 {
			disputed[group] = true
		}
	}
	w.leads, w.disputed = leads, disputed
	return toPromote
}

// watchLeads follows each write of copies.
func (r *Router) watchLeads() {
	censuses, isDue := r.roster.leads.due()
	if !isDue {
		return
	}
	go func() {
		votes, err := r.askLeads(r.ctx, topology.Range{Last: math.MaxUint64}, r.roster.groups(), censuses)
		if err != nil {
			return // as the senders' writes will
		}
		if senders := r.roster.leads.take(votes, censuses); len(senders) > 0 {
			r.logger.Info("shards have had different leaders of HA groups, as after a restore, so all are given the same", "groups", len(senders), "err", r.promote(senders))
		}
	}()
}

// promote gives all shards the same leader of some groups, from now on.
func (r *Router) promote(senders map[pairs.Group]pairs.Sender) error {
	account := r.pool.Open()
	defer account.Close()
	req := newRequest(r.leaders.Splits.Layout(), account)
	defer req.release()
	req.ruler = true
	for group, sender := range senders {
		p := &write.Pulses{Group: uint64(group), Sender: string(sender.Promotion())}
		p.SetTimes([]int64{pairs.Pulse(time.Now().UnixMilli())})
		req.addPulses(p) // The roster has too few senders to fill all bundles.
	}
	req.cutBy(req.layout)
	req.openPartsForAllPulses()
	return r.commit(req, writeTimeout)
}

// LeadingSenders returns the sender that leads each of some groups now. It has none for a group without turns.
func (r *Router) LeadingSenders(ctx context.Context, groups []pairs.Group) (map[pairs.Group]pairs.Sender, error) {
	votes, err := r.askLeads(ctx, topology.Range{}, groups, nil)
	var oneShard leadWatch
	oneShard.take(votes, nil)
	return oneShard.leads, err
}

// askLeads counts the shards with any of some hashes by which each sender leads each of some groups now. It adds theirs to censuses, unless that is nil.
func (r *Router) askLeads(ctx context.Context, hashes topology.Range, groups []pairs.Group, censuses pairs.Censuses) (map[pairs.Group]map[pairs.Sender]int, error) {
	ctx, cancel := context.WithTimeout(ctx, leader.RollCallTimeout)
	defer cancel()
	question := write.LeadQuestion{Census: censuses != nil}
	for _, group := range groups {
		question.Groups = append(question.Groups, uint64(group))
	}
	var mu sync.Mutex
	votes := map[pairs.Group]map[pairs.Sender]int{}
	if len(groups) == 0 { // as before cluster version 4, whose stores may not know the call
		return votes, nil
	}
	return votes, leader.EveryOwner(r.leaders.Splits.Layout(), hashes, func(to leader.Owner) error {
		var answer write.LeadAnswer
		if err := r.leaders.Ask(ctx, to, write.MethodLeads, &question, &answer); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		censuses.Add(answer.Censuses)
		for i, sender := range answer.Senders[:min(len(answer.Senders), len(groups))] {
			if sender == "" {
				continue
			}
			if votes[groups[i]] == nil {
				votes[groups[i]] = map[pairs.Sender]int{}
			}
			votes[groups[i]][pairs.Sender(sender)]++
		}
		return nil
	})
}
