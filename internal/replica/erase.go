package replica

import "slices"

// An Eraser is a Machine whose entries can delete data. The entries that had brought that data are then
// dropped from the node's disk as soon as that is safe, and not only once the log is long.
type Eraser interface {
	// ErasedAt returns the index of the last such entry that has been applied, or 0. It may be called at any time.
	ErasedAt() uint64
}

// hurriesLog notes which replicas have dropped the entries up to their last deletion, and reports whether any has yet to cut them.
func (c *core) hurriesLog() (hurries bool) {
	for _, g := range c.held() {
		eraser, ok := g.machine.(Eraser)
		if !ok {
			continue
		}
		switch at := eraser.ErasedAt(); {
		case at == g.erasedThrough:
		case at > g.log.base.index:
			hurries = hurries || at <= g.log.commit
		case !slices.ContainsFunc(c.archive.files, func(f archiveFile) bool { return f.shard == g.shard && f.first <= at }):
			g.erasedThrough = at
		}
	}
	return hurries
}
