package rules

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/rules/record"
)

// Under cluster version 3 a node saves its own record in its folder, so that it knows what a restart has changed.

func (r *Ruler) ownRecordPath() string { return filepath.Join(r.config.Dir, "record") }

// loadOwnRecord returns the record that the node has last saved, or else an empty one.
func (r *Ruler) loadOwnRecord() *record.Record {
	entries, none := new(rulestore.State), new(record.Record)
	saved, err := os.ReadFile(r.ownRecordPath())
	if err != nil || wire.Unmarshal(saved, entries) != nil {
		return none
	}
	own, err := none.Next(entries)
	if err != nil {
		return none
	}
	return own
}

func (r *Ruler) saveOwnRecord(own *record.Record) {
	path := r.ownRecordPath()
	if err := errors.Join(os.MkdirAll(r.config.Dir, 0o755), os.WriteFile(path+".new", wire.Marshal(own.Entries()), 0o644), os.Rename(path+".new", path)); err != nil {
		r.config.Logger.Warn("cannot save which rules are in force", "err", err)
	}
}
