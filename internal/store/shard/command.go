package shard

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// An entryKind says what the body of a log entry is. Kinds are stored in logs, so a number is never given to another.
type entryKind uint8

const (
	kindSamples       entryKind = 0  // records to store; a tick has none. See admit.go
	kindPackedSamples entryKind = 30 // the same, compressed. See packed.go
	kindRulings       entryKind = 2  // an ha.Request. See rulings.go

	kindSplitComing entryKind = 3  // a shardpb.SplitComing. See split.go
	kindRuleGroup   entryKind = 8  // a rulestore.Edit. See rulegroups.go
	kindDeletion    entryKind = 9  // a shardpb.Deletion. See deletion.go
	kindStep        entryKind = 12 // a shardpb.Step. See standing.go

	kindTable entryKind = 20 // a placementpb.Change. See table.go

	kindOffload entryKind = 70 // a shardpb.Offload. See cold.go
)

// commands applies the body of each kind of entry, once the clocks, the seal and the settings have moved to that entry.
// After an error, a command is called again with the same entry, and must end in the same state.
var commands = map[entryKind]func(a *entryWriter, body []byte) error{
	kindSamples: (*entryWriter).run,
	kindRulings: (*entryWriter).applyRulings,

	kindSplitComing: (*entryWriter).expectSplit,
	kindRuleGroup:   (*entryWriter).editRuleGroup,
	kindDeletion:    (*entryWriter).deleteSeries,
	kindStep:        (*entryWriter).takeStep,

	kindTable: (*entryWriter).changeTable,

	kindOffload: (*entryWriter).offload,
}

// command returns an entry whose body is a protobuf message.
func (m *Machine) command(k entryKind, body proto.Message) []byte {
	return m.commandFor(m.shown.Load().owned.Range, k, body)
}

// commandFor is command for a body that is ignored unless the shard still has all of some hashes.
func (m *Machine) commandFor(hashes topology.Range, k entryKind, body proto.Message) []byte {
	h := m.header(write.Origin{Range: hashes})
	h.kind = k
	var e wire.Encoder
	h.encode(&e)
	return append(e.B, wire.Marshal(body)...)
}

// propose commits an entry, and returns what came of it on this replica.
func (r *Replica) propose(ctx context.Context, entry []byte) (outcome, error) {
	return outcomeOf(r.group.Propose(ctx, entry))
}

func outcomeOf(_ uint64, result any, err error) (outcome, error) {
	if err != nil {
		return outcome{}, err
	}
	return result.(outcome), nil
}
