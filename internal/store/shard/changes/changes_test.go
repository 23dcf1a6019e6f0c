package changes

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	epoch  = int64(1_800_000_000_000)
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	tick   = second / 2
)

func TestChangeLogCoversEveryWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log Log
	var all []Change
	stamp := epoch
	for range 3000 {
		stamp += random.Int64N(3) // some entries share a stamp
		backfill := random.IntN(4) == 0
		for range 3 {
			at := stamp - random.Int64N(24*hour)
			if backfill {
				log.NoteBackfill(at, 0)
			} else {
				log.Note(at)
			}
			all = append(all, Change{MinT: at, Stamp: stamp, Backfill: backfill})
		}
		log.Commit(stamp)
	}
	require.Len(t, log.kept, maxChanges)

	var loaded Log
	loaded.Set(log.Proto())

	for _, since := range []int64{0, log.forgotten, log.forgotten + 1, stamp - 100, stamp} {
		changes := log.Since(since)
		require.Equal(t, changes, loaded.Since(since))
		for _, w := range all {
			covers := func(s Change) bool {
				return s.MinT <= w.MinT && w.MinT <= s.MaxT && s.Stamp >= w.Stamp && (s.Backfill || !w.Backfill)
			}
			if w.Stamp >= since && !slices.ContainsFunc(changes, covers) {
				t.Fatalf("since %d: nothing covers %+v", since, w)
			}
		}
	}
	require.Empty(t, log.Since(stamp+1))
}

func TestLateSenderLeavesTheTimeBetweenAlone(t *testing.T) {
	var log Log
	for stamp := epoch; stamp <= epoch+10*minute; stamp += tick {
		log.Note(stamp)
		log.Note(stamp - 20*minute)
		log.Commit(stamp)
	}
	var covered int64
	for _, change := range log.Since(epoch + 10*minute - second) {
		covered += change.MaxT - change.MinT
	}
	require.LessOrEqual(t, covered, int64(4*writeCellMillis))
}

func TestWritesAfterAStepDoNotTouchIt(t *testing.T) {
	var log Log
	step := epoch / minute * minute
	log.Note(step)
	log.Commit(step)
	log.Note(step + 1)
	log.Commit(step + 1)
	require.Equal(t, []Change{{MinT: step + 1, MaxT: step + 1, Stamp: step + 1}}, log.Since(step+1))
}

// sharedBy is the Names of series that have no tenant, job or metric.
type sharedBy func([]samples.ID) labels.Labels

func (f sharedBy) Shared(ids []samples.ID) labels.Labels { return f(ids) }
func (sharedBy) Label(string) func(samples.ID) string    { return func(samples.ID) string { return "" } }

func TestLateSeriesAreReadOnlyUntilTheyAreKnownToShareTheLabels(t *testing.T) {
	const ofRegion, ofTarget = 200, 10
	common := func(ids []samples.ID) (shared labels.Labels) {
		for i, id := range ids {
			own := labels.FromStrings("env", "prod", "region", strconv.Itoa(int(id/ofRegion)), "target", strconv.Itoa(int(id/ofTarget)))
			if i == 0 {
				shared = own
			}
			shared = feed.Common(shared, own)
		}
		return shared
	}
	random := rand.New(rand.NewPCG(1, 2))
	var log Log
	written, read := 0, 0
	for cell := range int64(40) {
		var all []samples.ID
		for entry := range 30 {
			ids := []samples.ID{samples.ID(random.IntN(ofRegion)), samples.ID(random.IntN(ofRegion))}
			if cell%10 == 9 && entry == 20 {
				ids = append(ids, ofRegion)
			}
			for _, id := range ids {
				log.NoteLate(epoch+cell*writeCellMillis, 5, id)
			}
			log.Name(sharedBy(func(ids []samples.ID) labels.Labels {
				read += len(ids)
				return common(ids)
			}), epoch)
			log.Commit(epoch)
			all, written = append(all, ids...), written+len(ids)
			require.Equal(t, common(all).String(), log.Since(0)[cell].Shared.String())
		}
	}
	require.Less(t, read, written/5)
}
