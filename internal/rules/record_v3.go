package rules

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/rules/record"
)

// Under cluster version 3 a node saves its own record in its folder, so that it knows what a restart has changed.

// noRecord is that of a node which has yet to read its files, or has nothing to save.
var noRecord = new(record.Record)

func (r *Ruler) ownRecordPath() string { return filepath.Join(r.config.Dir, "record") }

// ownRecordAtStart returns the record that the node has last saved. It is empty if that is damaged, or if a file is bad:
// the record would keep that file's old text in force, which other nodes may have replaced since.
func (r *Ruler) ownRecordAtStart(offers []record.Offer) *record.Record {
	entries, none := new(rulestore.State), new(record.Record)
	saved, _ := os.ReadFile(r.ownRecordPath())
	isBad := func(o record.Offer) bool { return o.Refused != 0 }
	if len(saved) < 8 || binary.LittleEndian.Uint64(saved) != xxhash.Sum64(saved[8:]) || wire.Unmarshal(saved[8:], entries) != nil || slices.ContainsFunc(offers, isBad) {
		return none
	}
	own, err := none.Next(entries)
	if err != nil {
		return none
	}
	return own
}

// saveOwnRecord keeps the file up to date once the node knows the cluster's version, and removes it from version 4 on.
func (r *Ruler) saveOwnRecord(inForce *record.Record) {
	if r.sharesRecord() || inForce.IsEmpty() {
		inForce = noRecord
	}
	if inForce == r.follower.saved || r.cluster.Settings().LateWindow == 0 {
		return
	}
	r.follower.saved = inForce
	path := r.ownRecordPath()
	if inForce == noRecord {
		_ = os.Remove(path) // There seldom is one.
		return
	}
	body := wire.Marshal(inForce.Entries())
	body = append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(body)), body...)
	if err := errors.Join(os.MkdirAll(r.config.Dir, 0o755), os.WriteFile(path+".new", body, 0o600), os.Rename(path+".new", path)); err != nil {
		r.config.Logger.Warn("cannot save which rules are in force", "err", err)
	}
}
