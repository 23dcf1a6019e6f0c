package shard

import (
	"context"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard's claims say by which rows its series were placed. When a shard or the table has gone back, the table takes them in.

// takeIn has the deciding shard's table cover some claims, and then gives it an epoch. Rows that differ begin as those in first do.
func (r *Replica) takeIn(ctx context.Context, epoch uint64, first, others []*shardpb.Claims) error {
	var claims []placement.Claim
	for i, some := range slices.Concat(first, others) {
		rows, err := rowsOf(some.GetRows())
		if err != nil {
			return err
		}
		for key, row := range rows {
			claims = append(claims, placement.Claim{ID: key, Row: row, Leads: i < len(first)})
		}
		for _, key := range some.GetRowless() {
			claims = append(claims, placement.Claim{ID: placement.IDOf(key)})
		}
	}
	rows, ringFirst := r.Table().Covering(claims)
	for {
		t, some := r.Table(), rows[:min(len(rows), claimsAtOnce)]
		terms := t.Terms
		if rows = rows[len(some):]; len(rows) == 0 {
			terms.Epoch, terms.RingFirst = max(t.Epoch, epoch), t.RingFirst || ringFirst
		}
		if err := r.ChangeTable(ctx, t, t.With(some, terms)); err != nil || len(rows) == 0 {
			return err
		}
	}
}

// rowsFor returns a table's rows of the keys of some claims.
func rowsFor(t *placement.Table, claims *shardpb.Claims) (rows []*placementpb.Row) {
	keys := slices.Clone(claims.GetRowless())
	for _, row := range claims.GetRows() {
		keys = append(keys, row.Id)
	}
	for _, key := range keys {
		if row, _ := t.Row(placement.IDOf(key)); row != nil {
			rows = append(rows, row.Proto())
		}
	}
	return rows
}

// claimsAfter returns a page of the shard's claims, and where the next begins, if there is one. It reads every series' key.
func (m *Machine) claimsAfter(after *placementpb.ID) (_ *shardpb.Claims, moreAfter *placementpb.ID, err error) {
	view, err := m.wholeView()
	if err != nil {
		return nil, nil, err
	}
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	rows, keyOf := map[placement.ID]*placement.Row{}, view.PlacementKeys()
	var last placement.Key
	for id := range view.Stored() {
		if key := keyOf(id); key.Job != "" && key != last {
			rows[key.ID()], last = nil, key
		}
	}
	m.fence.mu.RLock()
	for key := range m.fence.graves {
		rows[key] = nil
	}
	maps.Copy(rows, m.fence.rows)
	m.fence.mu.RUnlock()

	keys, claims := slices.SortedFunc(maps.Keys(rows), placement.ID.Compare), new(shardpb.Claims)
	if after != nil {
		keys = slices.DeleteFunc(keys, func(key placement.ID) bool { return key.Compare(placement.IDOf(after)) <= 0 })
	}
	const rowlessPerRow = 64 // which take that much less room
	for i, room := 0, claimsAtOnce*rowlessPerRow; i < len(keys); i++ {
		if room <= 0 {
			return claims, keys[i-1].Proto(), view.Verify()
		}
		if row := rows[keys[i]]; row != nil {
			claims.Rows, room = append(claims.Rows, row.Proto()), room-rowlessPerRow
		} else {
			claims.Rowless, room = append(claims.Rowless, keys[i].Proto()), room-1
		}
	}
	return claims, nil, view.Verify()
}
