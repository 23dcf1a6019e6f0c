package write

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/retention/retentionpb"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// MethodDueCut asks the leader of the deciding shard for a DueCut. It needs cluster version 4.
const MethodDueCut = "due-cut"

// A DueCut has the samples that one version of the settings has hidden for a whole day, and that no cut has deleted yet.
type DueCut struct {
	SettingsVersion uint64
	Horizons        retention.EncodedHorizons
	DeletedBefore   int64 // all series have been deleted before this time
}

func (c DueCut) Encode() []byte {
	return wire.Marshal(&retentionpb.DueCut{SettingsVersion: c.SettingsVersion, Horizons: []byte(c.Horizons), DeletedBefore: c.DeletedBefore})
}

// AskDueCut calls MethodDueCut.
func AskDueCut(ctx context.Context, store transport.Caller) (DueCut, error) {
	var m retentionpb.DueCut
	reply, err := store.Call(ctx, MethodDueCut, nil)
	if err == nil {
		err = wire.Unmarshal(reply, &m)
	}
	return DueCut{m.SettingsVersion, retention.EncodedHorizons(m.Horizons), m.DeletedBefore}, err
}
