package shard

// A room is the memory that a replica has for the state of HA groups. The leader's is in each entry, so that all decide alike.
type room struct {
	bytes   int64 // what that state may take in all, beside the node's other shards
	cramped bool  // queries hold some of that for now
}

// reserveHA accounts for the memory that the state of HA groups takes, and beside it the limiter, the fence and the table.
func (m *Machine) reserveHA() {
	share := m.config.HA
	elected, besides := m.elections.Memory()
	besides += m.limiter.bytes() + m.fence.bytes() + m.table.Load().Bytes()
	more := m.groups.bytes + m.ruling.Book.Bytes() + elected + besides - m.reserved
	if more < 0 {
		share.Release(-more)
	}
	cramped := more > 0 && !share.Reserve(more)
	if !cramped {
		m.reserved += more
	}
	m.room.Store(&room{m.reserved + share.Left() - besides, cramped})
}
