package replica

// Nothing stops `fanout init` from founding a shard that other stores hold already. The terms and indexes of two
// such histories cannot be compared, and only an operator can say which to keep. So they are kept apart.

// setAsideForeign takes out of a peer's new reports those of a history with other founders. A replica
// therefore never copies, counts or erases itself for such a peer, and it ignores that peer's messages.
func (c *core) setAsideForeign(p *peer) {
	p.foreign = nil
	for shard, l := range c.logs {
		r, own := p.reports[shard], l.configuration().founders
		if r == nil || own == 0 || r.configuration.founders == 0 || r.configuration.founders == own {
			continue
		}
		if p.foreign == nil {
			p.foreign = map[int]*report{}
		}
		p.foreign[shard] = r
		delete(p.reports, shard)
	}
}

// rival returns a store that has joined a history with other founders, by its last report. While there is one,
// this replica takes no writes and answers nothing, since either history lacks what the other has acknowledged.
func (g *Group) rival() string {
	for _, p := range g.core.peers {
		if r := p.foreign[g.shard]; r != nil && r.phase == joined {
			return p.name
		}
	}
	return ""
}
