package faults

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/lab/client"
)

// An upgradeProbe sends the requests that two releases may treat differently, which the witness cannot judge.
//
// Each answer of a query node must be wholly that of the node's own program, whichever programs the stores and the
// other query nodes run, and whatever any cache has held.
type upgradeProbe struct {
	*trial
	window client.Query
	rounds int

	want  map[string]uint64 // by program: a hash of its answer when all nodes ran it
	heard []probeAnswer
}

type probeAnswer struct {
	program, circumstances string
	hash                   uint64
}

const (
	// probeSteps makes a range long enough for query nodes to fill each other's caches, and to save them.
	probeSteps = 100
	// probeSpellings is how many ways of asking the question are tried at a time, so that each query node owns some.
	probeSpellings = 6
)

// newUpgradeProbe backfills some series on every shard.
func newUpgradeProbe(t *trial) (*upgradeProbe, error) {
	step := time.Minute.Milliseconds()
	start := time.Now().Add(-24 * time.Hour).Truncate(time.Hour).UnixMilli()
	p := &upgradeProbe{trial: t, window: client.Query{Start: start, End: start + probeSteps*step, Step: step}, want: map[string]uint64{}}
	var batch client.Batch
	for n := range 10 * len(t.Shards) {
		for i := range int64(probeSteps) {
			batch.Add([]labels.Label{{Name: "__name__", Value: "upgrade_probe"}, {Name: "n", Value: fmt.Sprint(n)}}, []int64{start + i*step}, []float64{float64(n) + float64(i)/8})
		}
	}
	_, err := p.send(t.WithRole(topology.Query)[0], http.StatusNoContent, func(c *client.Client) (*client.Reply, error) { return c.Backfill(t.ctx, batch.Take()) })
	return p, err
}

// send makes one request of a node, and returns a hash of the reply.
func (p *upgradeProbe) send(node topology.Node, status int, request func(*client.Client) (*client.Reply, error)) (uint64, error) {
	c := client.New("http://" + node.HTTP)
	defer c.Close()
	reply, err := request(c)
	if err != nil {
		return 0, err
	}
	body, err := reply.Body()
	if reply.Status != status {
		return 0, fmt.Errorf("%s has answered a probe with %d: %s", node.Name, reply.Status, body)
	}
	return xxhash.Sum64(body), err
}

// answer asks the probe's one question, in a spelling that has its own place in the caches.
func (p *upgradeProbe) answer(node topology.Node, spelling int, uncached bool) (uint64, error) {
	q := p.window
	q.Text, q.NoStore = fmt.Sprintf(`max by (n) (%s(upgrade_probe{spelling!="%d"}))`, p.ChangedFunction, spelling), uncached
	return p.send(node, http.StatusOK, func(c *client.Client) (*client.Reply, error) { return c.Query(p.ctx, q) })
}

// learn notes the answer of the program that all nodes run now.
func (p *upgradeProbe) learn(program string) (err error) {
	p.want[program], err = p.answer(p.WithRole(topology.Query)[0], 0, true)
	return err
}

// ask has each running query node answer some spellings that were asked before, and some new ones.
func (p *upgradeProbe) ask() error {
	p.rounds++
	for _, node := range p.WithRole(topology.Query) {
		if p.processes[node.Name] == nil {
			continue
		}
		for i := range probeSpellings {
			for _, spelling := range []int{i, p.rounds*probeSpellings + i} {
				hash, err := p.answer(node, spelling, false)
				if err != nil {
					return err
				}
				circumstances := fmt.Sprintf("%s, for spelling %d at %s", node.Name, spelling, time.Now().UTC().Format(time.TimeOnly))
				p.heard = append(p.heard, probeAnswer{p.program(node.Name), circumstances, hash})
			}
		}
		if err := p.writeAcrossLimit(node); err != nil {
			return err
		}
	}
	return nil
}

// writeAcrossLimit sends samples from both sides of the time beyond which they are too new. All replicas must draw the line alike.
func (p *upgradeProbe) writeAcrossLimit(node topology.Node) error {
	var batch client.Batch
	limit := time.Now().Add(write.MaxAhead).Truncate(time.Second)
	for at := limit.Add(-5 * time.Second); at.Before(limit.Add(time.Minute)); at = at.Add(time.Second) {
		batch.Add([]labels.Label{{Name: "__name__", Value: "upgrade_ahead"}}, []int64{at.UnixMilli()}, []float64{1})
	}
	_, err := p.send(node, http.StatusBadRequest, func(c *client.Client) (*client.Reply, error) { return c.Write(p.ctx, batch.Take()) })
	return err
}

func (p *upgradeProbe) judge() error {
	if p.ChangedFunction != "" && p.want[p.Program] == p.want[p.NextProgram] {
		return errors.New("both programs give the same answer for --changed-function")
	}
	for _, a := range p.heard {
		if a.hash != p.want[a.program] {
			return fmt.Errorf("an answer is not that of the node's own program: %s", a.circumstances)
		}
	}
	p.say("%d answers were each that of the node's own program", len(p.heard))
	return nil
}
