package route

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A node that has just started has no hint for any target, though nearly all their series exist, and each target's in one generation.
// So before it searches for all of a target's series, it asks for a few by their digests. That costs a shard one look-up each,
// and needs no promise: a wrong guess only loses the series, as any other does.

const (
	// A target gets at least leastProbes, so that one series that has strayed does not speak for all. It gets more, among
	// probesAmong of its series, while that tells some generations apart.
	leastProbes, mostProbes, probesAmong = 3, 8, 16
	// probePatience outlasts an election. A search takes far more work, so a cluster that is merely busy must not fall back on that.
	probePatience = 2 * time.Second
)

// A probedTarget is what is known of one target's generation.
type probedTarget struct {
	row     *placement.Row
	probes  int
	classes []uint64 // equal for the generations that place all probes alike
	fits    uint32   // a bit for each generation that places all found probes where they are
	found   bool
}

// A probe is one series. Its candidates are by generation.
type probe struct {
	target     *probedTarget
	candidates []int
	unanswered int // 0 once it is found
}

// Unseen reports whether the current target needs a hint that Probe could get.
func (g *Guesser) Unseen() bool { return g.state == unseen }

// ProbeBytes is about the most that Probe takes for so many series of the current target.
func (g *Guesser) ProbeBytes(series int) int64 {
	const targetBytes, probeBytes, candidateBytes = 128, 64, 96
	return int64(targetBytes + min(series, mostProbes)*(probeBytes+candidateBytes*g.row.Generations()))
}

// Probe picks some of n series of the current target, for AwaitProbes to ask about.
func (g *Guesser) Probe(t Target, n int, series func(i int) (topology.Hash, *samples.Digest)) {
	if g.probed == nil {
		g.probed, g.questions = map[Target]*probedTarget{}, map[int]*question{}
	}
	target := g.probed[t]
	if target == nil {
		target = &probedTarget{row: g.row, classes: make([]uint64, min(g.row.Generations(), placement.MostGenerations)), fits: 1<<placement.MostGenerations - 1}
		g.probed[t] = target
	}
	// Series that begin late are mostly side by side, so the picks are spread over the whole run.
	among := min(n, probesAmong)
	for i := 0; i < probesAmong && target.probes < mostProbes; i++ {
		pick := int(bits.Reverse8(uint8(i))) * probesAmong >> 8
		if pick >= among {
			continue
		}
		told := distinct(target.classes)
		if target.probes >= leastProbes && told == len(target.classes) {
			return
		}
		hash, digest := series(pick * n / among)
		candidates, classes := make([]int, len(target.classes)), slices.Clone(target.classes)
		for generation := range candidates {
			candidates[generation] = g.layout.Owner(target.row.Windows[generation].Place(hash))
			classes[generation] = (classes[generation] + uint64(candidates[generation]) + 1) * 0x9e3779b97f4a7c15
		}
		if distinct(candidates) > 1 && (target.probes < leastProbes || distinct(classes) > told) {
			target.classes = classes
			g.ask(&probe{target: target, candidates: candidates}, digest)
		}
	}
}

func distinct[T comparable](few []T) (n int) {
	for i, value := range few {
		if slices.Index(few, value) == i {
			n++
		}
	}
	return n
}

func (g *Guesser) ask(p *probe, digest *samples.Digest) {
	p.target.probes++
	for generation, shard := range p.candidates {
		if slices.Index(p.candidates, shard) < generation {
			continue
		}
		q := g.questions[shard]
		if q == nil {
			q = &question{to: leader.OwnerIn(g.layout, shard)}
			g.questions[shard] = q
		}
		q.probes, q.digests = append(q.probes, p), append(q.digests, digest[:]...)
		q.hashes++
		p.unanswered++
	}
}

// AwaitProbes gives a hint to each target whose probes agree, as far as they exist. The caller then begins those targets again.
func (g *Guesser) AwaitProbes(ctx context.Context) {
	probed, questions := g.probed, g.questions
	g.probed, g.questions = nil, nil
	if g.hints = g.router.hintsForWriting(); g.hints == nil {
		return
	}
	ctx, withdraw := context.WithTimeout(ctx, probePatience)
	defer withdraw()
	done, open := make(chan *question, len(questions)), 0
	for _, target := range probed {
		open += target.probes
	}
	for _, q := range questions {
		q.done = done
		g.router.inquiryOf(lane{q.to.Shard, true}).submit(ctx, q)
	}
	for open > 0 && ctx.Err() == nil {
		select {
		case q := <-done:
			for i, p := range q.probes {
				if p.takeAnswer(q.to.Shard, q.has != nil && q.has[i]) {
					open--
				}
			}
		case <-ctx.Done():
		}
	}
	for t, target := range probed {
		_, known := g.hints.forTarget(target.row, t) // A search may have found exceptions meanwhile.
		if target.found && target.fits != 0 && !known {
			g.hints.put(targetHash(target.row.ID.Tenant, t), hint(bits.Len32(target.fits)-1))
		}
	}
	g.router.probed.Add(float64(len(probed)))
}

// takeAnswer reports whether it has settled the probe. One that exists waits for no other candidate.
func (p *probe) takeAnswer(shard int, has bool) (settled bool) {
	if p.unanswered == 0 {
		return false
	}
	if p.unanswered--; has {
		var fits uint32
		for generation, candidate := range p.candidates {
			if candidate == shard {
				fits |= 1 << generation
			}
		}
		p.unanswered, p.target.found = 0, true
		p.target.fits &= fits
	}
	return p.unanswered == 0
}
