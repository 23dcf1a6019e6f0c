package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A ring is some real shards, each with a follower, and one key's row.
type ring struct {
	t         *testing.T
	random    *rand.Rand
	shards    []*leader
	followers []*Machine
	row       *placement.Row
	now       int64

	stored  map[string][]int64 // by series, the samples that have been acknowledged and not deleted
	deleted []write.Record
}

// A writer places one sample as a query node would, a step at a time.
type writer struct {
	record write.Record
	row    *placement.Row
	asked  int // generations that have said no
	to     *topology.Hash
	newest topology.Range // of the newest window's shard when it began to ask. What it is told holds until that splits, as a route.Permit does.
}

func (r *ring) owner(place topology.Hash) *leader {
	return r.shards[slices.IndexFunc(r.shards, func(l *leader) bool { return l.owned.Range.Has(place) })]
}

// step reports whether the writer is done.
func (r *ring) step(w *writer) bool {
	hash := samples.PlacedOf(w.record.Labels).Hash
	if newest := r.owner(w.row.Newest().Place(hash)).owned.Range; newest != w.newest {
		*w = writer{record: w.record, row: w.row, newest: newest}
	}
	place := w.row.Windows[w.asked].Place(hash)
	if w.to == nil && w.asked < w.row.Generations()-1 {
		switch answer := r.owner(place).ask(0, w.row, w.record); {
		case answer.Fence != nil:
			*w = writer{record: w.record, row: r.row}
		case answer.Present[0]:
			w.to = &place
		default:
			w.asked++
		}
		return false
	}
	switch reasons := r.owner(place).place(by(w.row), w.record); {
	case reasons[write.Elsewhere] > 0:
		*w = writer{record: w.record, row: r.row}
		return false
	case len(reasons) == 0 && !slices.Contains(r.stored[string(w.record.Labels)], w.record.T):
		r.stored[string(w.record.Labels)] = append(r.stored[string(w.record.Labels)], w.record.T)
	}
	return true
}

func (r *ring) widen() {
	var w placement.Window
	for sixteenth := range 16 {
		if r.random.IntN(6) == 0 {
			w = append(w, topology.FirstRange(sixteenth, 16))
		}
	}
	r.row = apiRow(append(slices.Clone(r.row.Windows), w)...)
}

func (r *ring) delete(name string) {
	for _, l := range r.shards {
		if reply, _ := l.deletionOf(name, 0, l.now+hour, 1<<31); reply.Series > 0 {
			l.delete(name)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(r.stored)) {
		if samples.KeyValue([]byte(key), "__name__") == name {
			r.deleted = append(r.deleted, write.Record{Labels: []byte(key), T: slices.Max(r.stored[key]), F: 1})
			delete(r.stored, key)
		}
	}
}

// split has the follower prepare at another moment than its leader.
func (r *ring) split(i int) {
	parent := r.shards[i]
	own := parent.owned.Range
	s := replica.Split{Child: len(r.shards), From: own.First + (own.Last-own.First)/2 + 1, Index: parent.applied + 1}
	r.replicate(i)
	for _, m := range []*Machine{parent.Machine, r.followers[i]} {
		config := m.config
		config.Shard, config.Dir, config.FirstRange = s.Child, filepath.Join(r.t.TempDir(), "child"), topology.Range{}
		child := reopen(r.t, config)
		require.NoError(r.t, m.Bear(s, child))
		require.NoError(r.t, m.Shed(s))
		checkpoint(r.t, m)
		if m == parent.Machine {
			r.shards = append(r.shards, &leader{Machine: child, t: r.t, now: parent.now})
		} else {
			r.followers = append(r.followers, child)
		}
	}
}

func (r *ring) replicate(i int) {
	for _, e := range r.shards[i].log {
		if e.Index > r.followers[i].applied {
			_, err := r.followers[i].Apply(e)
			require.NoError(r.t, err)
		}
	}
}

func (r *ring) check() {
	homes, got := map[topology.Hash]int{}, 0
	for i, l := range r.shards {
		r.replicate(i)
		require.True(r.t, proto.Equal(l.state().Fence, r.followers[i].state().Fence))
		require.Equal(r.t, *l.shownHash.Load(), *r.followers[i].shownHash.Load())
		require.Equal(r.t, contents(r.t, l.Machine), contents(r.t, r.followers[i]))
		got += len(contents(r.t, l.Machine))
		view := l.db.View()
		hashes := slices.Collect(maps.Values(maps.Collect(view.Hashes(0))))
		view.Close()
		for _, g := range l.fence.graves[apiKey] {
			hashes = append(hashes, g.hashes...)
		}
		for _, hash := range hashes {
			if other, has := homes[hash]; has {
				require.Equal(r.t, other, i, "kin are on two shards")
			}
			homes[hash] = i
			require.True(r.t, slices.ContainsFunc(r.row.Windows, func(w placement.Window) bool { return l.owned.Range.Has(w.Place(hash)) }), "a series is on none of its candidates")
		}
	}
	want := 0
	for _, times := range r.stored {
		want += len(times)
	}
	require.Equal(r.t, want, got)
}

func TestKinStayOnOneShardAmongRacingWritersSplitsAndDeletions(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &ring{t: t, random: rand.New(rand.NewPCG(seed, 820)), row: apiRow(here), now: epoch, stored: map[string][]int64{}}
			for i := range 2 {
				l := newPlacing(t, topology.FirstRange(i, 2))
				l.awaitFlush()
				l.config.Shard = i
				l.commit(l.Tick())
				checkpoint(t, l.Machine)
				follower := found(t, testLimits)
				follower.config.Shard, follower.config.FirstRange, follower.owned.Range = i, l.owned.Range, l.owned.Range
				r.shards, r.followers = append(r.shards, l), append(r.followers, follower)
			}
			var writers []*writer
			for round := range 1500 {
				i := r.random.IntN(len(r.shards))
				switch draw := r.random.IntN(200); {
				case round%200 == 50:
					r.widen()
				case draw < 1 && len(r.shards) < 7:
					r.split(i)
				case draw < 5:
					own := r.shards[i].owned.Range
					r.shards[i].commit(r.shards[i].command(kindSplitComing, &shardpb.SplitComing{From: uint64(own.First + (own.Last-own.First)/2 + 1)}))
				case draw < 7:
					r.delete(fmt.Sprint("m", r.random.IntN(3)))
				case draw < 9:
					r.shards[i].restart()
				case draw < 11:
					r.replicate(i)
					checkpoint(t, r.followers[i])
					require.NoError(t, r.followers[i].Reload())
				case draw < 20 && len(r.deleted) > 0:
					late := &writer{record: r.deleted[r.random.IntN(len(r.deleted))], row: r.row}
					for !r.step(late) {
					}
					require.NotContains(t, r.stored[string(late.record.Labels)], late.record.T, "a late copy has brought a deleted sample back")
				case draw < 80 && len(writers) < 12 || len(writers) == 0:
					r.now++
					record := sampleOf(r.now, fmt.Sprint("m", r.random.IntN(3)), "job", "api", "pod", fmt.Sprint(round/40+r.random.IntN(6)))
					writers = append(writers, &writer{record: record, row: r.row})
				default:
					if i := r.random.IntN(len(writers)); r.step(writers[i]) {
						writers = slices.Delete(writers, i, i+1)
					}
				}
				if round%100 == 99 {
					r.check()
				}
			}
			require.Greater(t, len(r.stored)+len(r.deleted), 100)
		})
	}
}
