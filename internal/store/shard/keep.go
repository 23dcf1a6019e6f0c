package shard

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/dropped"
)

// Keep writes the samples of some entries to Config.DroppedDir. It implements replica.Keeper.
func (m *Machine) Keep(entries []replica.Entry, trustIDs bool) error {
	first := entries[0]
	name := fmt.Sprintf("%s-shard-%d-%d", time.UnixMilli(first.Stamp).UTC().Format("20060102T150405Z"), m.config.Shard, first.Index)
	to, unnamed := dropped.NewWriter(m.config.DroppedDir, name), 0
	keyOf := func(samples.ID) []byte { return nil }
	if trustIDs {
		view := m.db.View()
		defer view.Close()
		keyOf = func(id samples.ID) []byte { return keyUnlessDamaged(view, id) }
	}
	for _, e := range entries {
		lacking, err := keepSamples(to, e.Data, keyOf)
		if err != nil {
			return err
		}
		unnamed += lacking
	}
	if err := to.Flush(); err != nil {
		return err
	}
	if to.Samples+unnamed > 0 {
		m.config.Logger.Warn("dropping writes that the shard lacks. They were acknowledged only if two of its disks have gone back; see \"Writes that were dropped\" in the manual",
			"keptIn", m.config.DroppedDir, "files", name+"-*", "samples", to.Samples, "ofUnknownSeries", unnamed)
	}
	return nil
}

// keepSamples returns how many of an entry's samples it could find no labels for. What cannot be decoded could not have been applied either.
func keepSamples(to *dropped.Writer, entry []byte, keyOf func(samples.ID) []byte) (unnamed int, err error) {
	d := wire.NewDecoder(entry)
	if h := decodeHeader(d); d.Err() != nil || h.kind != kindSamples {
		return 0, nil
	}
	reader := write.NewRecordReader(d.B)
	defer reader.Release()
	var key []byte
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		for i := range records {
			r := &records[i]
			if r.Labels != nil {
				key = r.Labels
			} else if r.ID != 0 {
				key = keyOf(samples.ID(r.ID - 1))
			}
			if len(key) == 0 {
				unnamed++
			} else if err := to.Add(key, r); err != nil {
				return unnamed, err
			}
		}
	}
	return unnamed, nil
}

// keyUnlessDamaged returns nil for a series that has been deleted, or has yet to be created.
func keyUnlessDamaged(view *samples.View, id samples.ID) (key []byte) {
	var damage error
	defer view.Catch(debug.SetPanicOnFault(true), &damage)
	if _, _, exists := view.Span(id); !exists {
		return nil
	}
	return view.AppendKey(nil, id)
}
