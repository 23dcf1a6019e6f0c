package changes

import (
	"strings"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// mostKindBytes holds the kinds of 150,000 series, if their ids are close. It also keeps their numbers within 16 bits.
const mostKindBytes = 512 << 10

// KindReader returns a function that reads a series' kind.
func KindReader(l Names) func(samples.ID) feed.Kind {
	owner, job, metric := l.Label(tenant.StoredLabel), l.Label(model.JobLabel), l.Label(model.MetricNameLabel)
	source := l.Label(pairs.StoredLabel)
	return func(id samples.ID) feed.Kind {
		job := job(id)
		if job == "" && strings.Contains(source(id), model.JobLabel+"=") {
			job = feed.AnyJob
		}
		return feed.KindOf(owner(id), job, metric(id))
	}
}

// knownKinds remembers the kinds of late series, for the same reason as bearers does their labels.
type knownKinds struct {
	words   map[samples.ID]*[64]uint16 // by id/64: for each id, 1 + its place in kinds, or 0
	kinds   []feed.Kind
	numbers map[feed.Kind]uint16
	bytes   int
}

// of returns the kinds of some series. When it is full, it forgets all.
func (k *knownKinds) of(ids []samples.ID, read func(samples.ID) feed.Kind) feed.Kinds {
	const wordBytes, kindBytes = 160, 48
	all := feed.Gathering{Detail: feed.Coarse}
	var word *[64]uint16
	var last uint16
	for i, id := range ids {
		if k.words == nil || k.bytes > mostKindBytes {
			*k, word, last = knownKinds{words: map[samples.ID]*[64]uint16{}, numbers: map[feed.Kind]uint16{}}, nil, 0
		}
		if word == nil || id/64 != ids[i-1]/64 {
			if word = k.words[id/64]; word == nil {
				word = new([64]uint16)
				k.words[id/64], k.bytes = word, k.bytes+wordBytes
			}
		}
		if word[id%64] == 0 {
			kind := read(id)
			if k.numbers[kind] == 0 {
				k.kinds, k.bytes = append(k.kinds, kind), k.bytes+kindBytes
				k.numbers[kind] = uint16(len(k.kinds))
			}
			word[id%64] = k.numbers[kind]
		}
		if word[id%64] != last {
			last = word[id%64]
			all.Add(k.kinds[last-1])
		}
	}
	return all.Kinds()
}
