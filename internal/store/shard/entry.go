package shard

import (
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// versionOffset plus a cluster version is the first byte of every log entry, and of every checkpoint's state.
// Lower bytes belong to builds before the first release.
const versionOffset = 14

// A header is all that applying an entry needs to know of its sender and its
// leader. The entry's body follows it.
type header struct {
	version version.Cluster // the entry is applied by this version's rules, whichever build applies it
	kind    entryKind
	write.Origin
	offered  settings.Settings // the newest that the leader knew of
	sealNews seal.News
	proposer uint64    // see timeline
	room               // the leader's, for the state of HA groups
	ids      numbering // that the entry's ids are in
	hash     applyHash // the leader's

	storedRoom int64 // how many stored series the leader has memory for

	findings        []uint64 // a finding for each record that has labels, or none if all are foundNothing
	handover        bool     // the records are another shard's, which had kin of this one's: see handover.go
	leaderConfirmed bool     // see Machine.confirmed
	absentAsOf      uint64   // if not 0, the shard lacked the entry's samples at this index: see coldwrite.go
}

func (h header) encode(e *wire.Encoder) {
	encodeVersion(e, h.version)
	e.Byte(byte(h.kind))
	e.Message(&shardpb.Header{
		Backfill:     h.Backfill,
		Again:        h.Again,
		After:        h.After,
		Writable:     h.sealNews.Writable,
		TurnedAway:   h.sealNews.TurnedAway,
		ClockTrusted: h.sealNews.ClockTrusted,
		RoomBytes:    h.room.bytes,
		Cramped:      h.room.cramped,
		Proposer:     h.proposer,
		Offered:      h.offered.Proto(),
		Ids:          h.ids.proto(),
		Hash:         h.hash.proto(),
		StoredRoom:   h.storedRoom,
		Range:        rangeProto(h.Range),
		Exemplars:    h.Exemplars,
		Pulses:       h.Pulses,
		Placement:    h.Placement,
		Relabelled:   h.Relabelled,
		Findings:     h.findings,
		Handover:     h.handover,
		Confirmed:    h.leaderConfirmed,
		AbsentAsOf:   h.absentAsOf,
	})
}

func decodeHeader(d *wire.Decoder) header {
	v, k, p := decodeVersion(d), kindSamples, &shardpb.Header{}
	if v == version.V1 {
		p = decodeHeaderV1(d)
	} else {
		k = entryKind(d.Byte())
		d.Message(p)
	}
	if k == kindPackedSamples {
		unpack(d)
		k = kindSamples
	}
	if commands[k] == nil {
		d.Fail(fmt.Errorf("it is of kind %d, which this build does not know: run the build that wrote it, or a later one", k))
	}
	offered, err := settings.FromProto(p.Offered)
	if err != nil {
		d.Fail(err)
	}
	return header{
		version:  v,
		kind:     k,
		Origin:   write.Origin{Backfill: p.Backfill, Again: p.Again, After: p.After, Range: rangeOf(p.Range), Pulses: p.Pulses, Exemplars: p.Exemplars, Placement: p.Placement, Relabelled: p.Relabelled},
		offered:  offered,
		sealNews: seal.News{Writable: p.Writable, TurnedAway: p.TurnedAway, ClockTrusted: p.ClockTrusted},
		proposer: p.Proposer,
		room:     room{p.RoomBytes, p.Cramped},
		ids:      numberingOf(p.Ids),
		hash:     applyHashOf(p.Hash),

		storedRoom: p.StoredRoom,
		findings:   p.Findings,
		handover:   p.Handover,

		leaderConfirmed: p.Confirmed,
		absentAsOf:      p.AbsentAsOf,
	}
}

func encodeVersion(e *wire.Encoder, v version.Cluster) { e.Byte(versionOffset + byte(v)) }

func decodeVersion(d *wire.Decoder) version.Cluster {
	format, oldest, newest := d.Byte(), versionOffset+byte(version.V1), versionOffset+byte(version.Newest)
	if format < oldest || format > newest {
		d.Fail(fmt.Errorf("it has format version %d, and this build knows only %d to %d: run the build that wrote it", format, oldest, newest))
		return 0
	}
	return version.Cluster(format - versionOffset)
}
