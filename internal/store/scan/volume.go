package scan

import (
	"math"

	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// load returns what a leaf reads.
func (s *Scan) load(l leaf) (load operator.Load) {
	for i := range s.parts {
		load.Series += float64(len(s.seriesOf(l, i)))
	}
	if load.Classes = load.Series; s.projects {
		load.Classes = float64(len(s.readings[l.reading].classes))
	}
	if load.Series > 0 {
		load.Volume = s.volume(l, load.Series)
	}
	return load
}

func (s *Scan) seriesOf(l leaf, part int) []samples.ID {
	return s.parts[part].all.Selected[l.reading].IDs
}

// A look is the volume that a selector had in one window. Rules and dashboards ask for the same window again and again as
// it slides, and a look at a series costs about as much as reading it. So a look is kept, and serves the next few times.
type look struct {
	maxt   int64
	series float64
	samples.Volume
}

// serves reports whether the look says enough of a later window of the same length. One that has
// not moved is looked at anew, since it would otherwise never notice a backfill.
func (l *look) serves(maxt int64, series float64) bool {
	const furthest, mostChange = 10 * 60_000, 0.25
	return l.maxt < maxt && uint64(maxt-l.maxt) <= furthest && math.Abs(series-l.series) <= mostChange*l.series
}

// volume estimates what so many series of a leaf have in its window.
func (s *Scan) volume(l leaf, series float64) (v samples.Volume) {
	mint, maxt := l.Window(l.grid, s.fragment.Lookback)
	if s.fragment.Partition.Count > 0 {
		return s.lookAt(l, series, mint, maxt)
	}
	kept, key := s.shards[0].Selections, s.lookKey(l, maxt-mint)
	if r := kept.get(key); r != nil {
		if last := valueOf[look](r); last.serves(maxt, series) {
			v.Add(last.Volume, series/last.series)
			return v
		}
	}
	if v = s.lookAt(l, series, mint, maxt); v.Samples > 0 {
		kept.put(key, recordOf(look{maxt, series, v}))
	}
	return v
}

func (s *Scan) lookKey(l leaf, length int64) identity {
	e, matchers := &s.space.text, s.readings[l.reading].matchKey
	e.B = append(e.B[:0], "look"...)
	e.Uint64(matchers[0])
	e.Uint64(matchers[1])
	e.Varint(length)
	for _, p := range s.parts {
		e.Uint64(p.view.Generation().Epoch)
	}
	return identify(e.B)
}

// lookAt reads the entries of a few series. Series go to shards by their hashes, so the shard with the most is a
// fair sample of all. The others are looked at only if there may be much to read.
func (s *Scan) lookAt(l leaf, series float64, mint, maxt int64) (v samples.Volume) {
	if samples.QuickLooks(series, mint, maxt) > len(s.parts) {
		for i, p := range s.parts {
			v.Add(p.all.Selected[l.reading].View.QuickVolume(s.seriesOf(l, i), mint, maxt), 1)
		}
		return v
	}
	largest := 0
	for i := range s.parts {
		if len(s.seriesOf(l, i)) > len(s.seriesOf(l, largest)) {
			largest = i
		}
	}
	ids := s.seriesOf(l, largest)
	v.Add(s.parts[largest].all.Selected[l.reading].View.QuickVolume(ids, mint, maxt), series/float64(len(ids)))
	return v
}
