package changes

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// mostBearerBytes holds a shard's late series several times over, if their ids are close.
const mostBearerBytes = 256 << 10

// bearers remembers which series have been found to have some sets of labels, such as a late sender's external ones.
// A series' labels never change. To read them again costs twice as much as to store its sample (journal 307).
type bearers struct {
	words map[string]map[samples.ID]uint64 // by labels, and then by id/64: a bit for each id
	bytes int
}

// others returns those of some series that are not known to have the labels.
func (b *bearers) others(ls labels.Labels, ids []samples.ID) (others []samples.ID) {
	if ls.IsEmpty() {
		return nil
	}
	words := b.words[string(ls.Bytes(nil))]
	var word uint64
	for i, id := range ids {
		if i == 0 || id/64 != ids[i-1]/64 {
			word = words[id/64]
		}
		if word&(1<<(id%64)) == 0 {
			others = append(others, id)
		}
	}
	return others
}

// add notes that some series have the labels. When it is full, it forgets all.
func (b *bearers) add(ls labels.Labels, ids []samples.ID) {
	const mapBytes, wordBytes = 256, 24
	if b.words == nil || b.bytes > mostBearerBytes {
		*b = bearers{words: map[string]map[samples.ID]uint64{}}
	}
	key := string(ls.Bytes(nil))
	words := b.words[key]
	if words == nil {
		words = map[samples.ID]uint64{}
		b.words[key] = words
		b.bytes += len(key) + mapBytes
	}
	before := len(words)
	for _, id := range ids {
		words[id/64] |= 1 << (id % 64)
	}
	b.bytes += (len(words) - before) * wordBytes
}
