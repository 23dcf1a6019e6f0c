package settings

import "github.com/fanoutdb/fanout/internal/base/settings/settingspb"

// A Floor is the deciding shard's word that all shards are to delete the samples before some time. Its log puts
// floors and changes of retention in one order, so a raise brings samples back on every shard or on none.
type Floor struct {
	Version uint64 // of the settings under which they had expired; 0 in the zero Floor
	Before  int64
}

// Follows reports whether f was decided after other.
func (f Floor) Follows(other Floor) bool {
	return f.Version > other.Version || f.Version == other.Version && f.Before > other.Before
}

// Floors has the last floor, and then the earlier ones that are higher since retention was raised after them.
// A shard that has been away may have yet to hear of those.
type Floors [4]Floor

// With adds the next floor.
func (fs Floors) With(next Floor) Floors {
	kept, n := Floors{next}, 1
	for _, f := range fs {
		if f.Version > 0 && f.Before > next.Before && n < len(kept) {
			kept[n] = f
			n++
		}
	}
	return kept
}

func (fs Floors) proto() (p []*settingspb.Floor) {
	for _, f := range fs {
		if f.Version > 0 {
			p = append(p, &settingspb.Floor{Version: f.Version, Before: f.Before})
		}
	}
	return p
}

func floorsOf(p []*settingspb.Floor) (fs Floors) {
	for i, f := range p[:min(len(p), len(fs))] {
		fs[i] = Floor{f.GetVersion(), f.GetBefore()}
	}
	return fs
}
