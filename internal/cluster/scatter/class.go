package scatter

import "time"

// A Class is a kind of read. Each class has its own queue on a query node, and its own share of a
// store, so a read waits only behind reads that are about as urgent and as large as itself.
// Its number is part of the wire format.
type Class uint8

const (
	Rule      Class = iota // an instant query, a look-up, or any read of the cluster's own ruler
	LargeRule              // the same, if it is not light. Far fewer of those may be on the stores at once
	Refresh                // a few steps of a range that is otherwise cached
	Light                  // any other read

	// These hold the reads that are too heavy for the classes above, by size.
	Heavy
	Heavier
	Heaviest

	Classes
)

func (c Class) String() string {
	return [Classes]string{"rule", "large-rule", "refresh", "light", "heavy", "heavier", "heaviest"}[c]
}

// Share returns the class's part of a store's cores while all have work.
func (c Class) Share() float64 {
	return [Classes]float64{Rule: 32, LargeRule: 1, Refresh: 16, Light: 4, Heavy: 1, Heavier: 1, Heaviest: 1}[c]
}

// lightTime is the longest that a Light read may keep a whole store busy. The heavy classes take multiples of it.
const lightTime = 5 * time.Millisecond

// SizeOf returns Light, or the heavy class for a read that keeps a whole store busy for so long.
func SizeOf(busy time.Duration) Class {
	switch {
	case busy <= lightTime:
		return Light
	case busy <= 6*lightTime:
		return Heavy
	case busy <= 100*lightTime:
		return Heavier
	}
	return Heaviest
}

// Takes reports whether a read of some size may run in class c.
func (c Class) Takes(size Class) bool {
	return size <= [Classes]Class{Light, Heavy, Heavier, Light, Heavy, Heavier, Heaviest}[c]
}

// A Ticket is a job's place in the queue of every store.
type Ticket struct {
	Class    Class
	Admitted int64 // when its query node let it go, in Unix nanoseconds
	Cold     bool  // that node's cache was cold
	Narrow   bool  // see narrow.go. A Scatterer sets it, from cluster version 4 on
}

// NextAdmitted returns the Admitted that follows last. It is now, to a few nanoseconds, but its remainder
// by any small number is one more than last's. So heavy jobs go to the zones in turn, and none idles by chance.
func NextAdmitted(last int64, now time.Time) int64 {
	return last + 1 + max(now.UnixNano()-last, 0)/12*12
}

// LargestPass bounds the jobs that share one pass over their rows. Their partials must all be in a
// store's memory, and better in its processor's cache.
const LargestPass = 16
