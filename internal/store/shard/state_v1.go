package shard

import (
	"github.com/fanoutdb/fanout/internal/base/settings/settingspb"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// This file converts the positional checkpoints and entry headers of cluster version 1 to today's messages.
// The layouts that it reads are frozen, and the order of the fields in each literal is their order on disk.

func decodeHeaderV1(d *wire.Decoder) *shardpb.Header {
	flags := d.Byte()
	return &shardpb.Header{
		Backfill: flags&1 != 0, Again: flags&2 != 0, After: d.Varint(), Writable: d.Varint(), RoomBytes: d.Varint(), Cramped: d.Bool(),
		Proposer: d.Uint64(), Offered: decodeSettingsV1(d), Ids: decodeNumberingV1(d),
	}
}

func decodeStateV1(d *wire.Decoder) *shardpb.State {
	s := &shardpb.State{Version: uint32(version.V1), Cluster: d.String(), Shard: uint32(d.Int()), Recovery: d.Uvarint(), Proposer: d.Uint64()}
	for range d.Count() {
		s.Eras = append(s.Eras, &shardpb.Era{Id: d.Uint64(), Entries: d.Uvarint()})
	}
	for range d.Count() {
		s.Leads = append(s.Leads, &shardpb.Lead{Id: d.Uint64(), Through: d.Uvarint()})
	}
	s.Stamp = d.Varint()
	s.Seal = &shardpb.Seal{
		Through: d.Varint(), Paced: d.Varint(), Clock: d.Varint(), InStepBy: d.Varint(), Window: d.Varint(), Setting: d.Varint(), SettingAt: d.Uvarint(),
	}
	s.LimitedAt, s.Lapsed = d.Varint(), d.Varint()
	s.Period = &shardpb.Period{Began: d.Varint(), Last: d.Varint(), Elapsed: d.Varint()}
	s.Settings = decodeSettingsV1(d)
	s.Expiry = &shardpb.Expiry{
		LastStamp: d.Varint(), Uptime: d.Varint(), GapMillis: d.Varint(), GapEnd: d.Varint(), Deleted: d.Varint(),
		Behind: d.Varint(), Claimed: d.Varint(), Confirmed: d.Varint(),
	}
	for range d.Count() {
		s.Expiry.Pending = append(s.Expiry.Pending, &shardpb.HiddenRange{Before: d.Varint(), Since: d.Varint()})
	}
	s.Changes = &shardpb.ChangeLog{}
	for range d.Count() {
		minT := d.Varint()
		s.Changes.Kept = append(s.Changes.Kept, &shardpb.Change{
			MinT: minT, MaxT: minT + d.Varint(), Stamp: minT + d.Varint(), Backfill: d.Bool(), Lateness: uint32(d.Byte()), Shared: changes.LabelsProto(d.Labels()),
		})
	}
	s.Changes.Forgotten = d.Varint()

	// The elections have no length, so only decoding them shows where they end.
	rest := d.B
	elections.Decode(d)
	s.ElectionsV1 = rest[:len(rest)-len(d.B)]

	s.Lineage = &shardpb.Lineage{Now: decodeNumberingV1(d)}
	for range d.Count() {
		s.Lineage.Recent = append(s.Lineage.Recent, decodeNumberingV1(d))
	}
	return s
}

func decodeSettingsV1(d *wire.Decoder) *settingspb.Settings {
	return &settingspb.Settings{
		Version: d.Uvarint(), ConfirmedThrough: d.Varint(), RetentionNanos: d.Varint(), LateWindowNanos: d.Varint(),
		MaxSeries: d.Varint(), MaxSeriesPerJob: d.Varint(), MaxSeriesPerMetric: d.Varint(), SeriesIdleAfterNanos: d.Varint(),
	}
}

func decodeNumberingV1(d *wire.Decoder) *shardpb.Numbering {
	n := &shardpb.Numbering{Next: uint32(d.Uvarint())}
	if n.Next > 0 {
		n.Sum = d.Uint64()
	}
	return n
}
