package store

import (
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// A provenance says which log of a shard an answer comes from.
type provenance struct {
	moved   bool // the shard lacks some of the call's hashes, so the answer is void
	history uint64
	era     feed.Era
}

// whileLeading decodes a call for some hashes of a shard into request, and has the shard's replica answer it if that leads.
func (n *Node) whileLeading(body []byte, request proto.Message, answer func(*shard.Replica, topology.Range) error) (provenance, error) {
	d := wire.NewDecoder(body)
	id, hashes := d.Int(), topology.DecodeRange(d)
	d.Message(request)
	if err := d.Finish(); err != nil {
		return provenance{}, err
	}
	r, err := n.serving(id)
	if err != nil {
		return provenance{}, err
	}
	if !r.Status().Leader {
		return provenance{}, failure.New(failure.Unavailable, "%s does not lead shard %d", n.config.Name, id)
	}
	if !r.Status().Takes(hashes) {
		return provenance{moved: true}, nil
	}
	err = answer(&r, hashes)
	if !r.Status().Takes(hashes) { // It has split meanwhile, and so may have answered for only a part.
		return provenance{moved: true}, nil
	}
	era := r.Reached()
	return provenance{history: r.Status().History, era: era}, err
}
