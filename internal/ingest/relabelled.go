package ingest

import (
	"errors"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

var errHolderLags = errors.New("relabelling gives a series the labels of an earlier one, whose last samples have yet to arrive: send these samples again")

// sentAsBytes is what a request holds for each series up to the last that relabelling has changed, with the slack of a growing slice.
const sentAsBytes = 10

// noteSentAs takes the decode.Series.SentAs of the request's last series. Those of earlier ones are 0 unless they were noted.
func (r *request) noteSentAs(hash uint64) {
	r.sentHashes = append(append(r.sentHashes, make([]uint64, len(r.series)-1-len(r.sentHashes))...), hash)
}

func (r *request) sentHash(series int32) uint64 {
	if int(series) >= len(r.sentHashes) {
		return 0
	}
	return r.sentHashes[series]
}

// relabelledOf returns the write.Origin.Relabelled of a batch.
func (l *shardQueue) relabelledOf(parts []*part) *write.Relabelled {
	if l.backfill || l.router.version() < version.V5 {
		return nil
	}
	list, first, exemplars := new(write.Relabelled), 0, 0
	for _, p := range parts {
		if len(p.request.sentHashes) > 0 {
			for n, s := range p.samples() {
				if hash := p.request.sentHash(s.series); hash != 0 {
					list.Records, list.SentAs = append(list.Records, uint32(first+n)), append(list.SentAs, hash)
				}
			}
		}
		first += p.records
		for _, i := range p.exemplars {
			sent := &p.request.exemplars
			if sent.forNode {
				break
			}
			if hash := p.request.sentHash(sent.list[i].series); hash != 0 {
				list.Exemplars, list.ExemplarsSentAs = append(list.Exemplars, uint32(exemplars)), append(list.ExemplarsSentAs, hash)
			}
			exemplars++
		}
	}
	return list
}
