package scatter

// A Priority says which jobs the stores refuse first: those with the highest number. It is a
// class, then a band, then a hash of the request, which all stores see alike. 0 is never refused.
type Priority uint16

const (
	// Bands are for queries that are asked again, for other ones, and for a client that asks most of its class.
	Bands, Hashes = 3, 256
	Priorities    = 1 + int(Classes)*Bands*Hashes
)

// ByPriority has the classes in the order in which they are admitted.
var ByPriority = [Classes]Class{Rule, Refresh, Light, Heavy, LargeRule, Heavier, Heaviest}

// PriorityOf returns the priority of a job that may be refused.
func PriorityOf(c Class, band int, hash uint64) Priority {
	place := 0
	for ByPriority[place] != c {
		place++
	}
	return Priority(1 + (place*Bands+band)*Hashes + int(hash%Hashes))
}

// A Threshold is how many of the last priorities a store refuses.
type Threshold uint16

// Refuses reports whether p is below the threshold.
func (t Threshold) Refuses(p Priority) bool { return p > 0 && int(p) >= Priorities-int(t) }
