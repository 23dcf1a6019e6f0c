package rulefile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Stored is a group that was loaded by the API. It counts as a file of its own, which is shown under its namespace.
type Stored struct {
	Tenant, Namespace, Name string
	Text                    []byte // YAML: a list of this one group
	Hash                    uint64 // of that
	Inherited               bool   // its tenant is the heir, so a node without --tenants has it too
}

// storedMark begins the path of each Stored, and that of no file.
const storedMark = "\x00"

func (s Stored) path() string {
	return fmt.Sprintf("%s%q%q%q", storedMark, s.Tenant, s.Namespace, s.Name)
}

func (s Stored) origin() origin {
	from := origin{path: s.path(), storedHash: s.Hash, file: s.Namespace, title: fmt.Sprintf("group %q of namespace %q", s.Name, s.Namespace), tenant: s.Tenant}
	if s.Tenant = ""; s.Inherited {
		from.formerPath = s.path()
	}
	return from
}

func (s Stored) asFile() []byte { return slices.Concat([]byte("groups:\n"), s.Text) }

// SetStored gives the loader all such groups, for its later loads.
func (f *Loader) SetStored(groups []Stored) {
	f.stored = map[string]Stored{}
	for _, s := range groups {
		f.stored[s.path()] = s
	}
}

// leastStoredInterval is as low as --rule-interval goes. A rule's queries are never refused, so no client may have them more often.
const leastStoredInterval = time.Second

// TenantsShare returns how much one tenant may have of the room that the others leave.
func TenantsShare(room int64) int64 { return room - room/8 }

// Check returns why a group would be refused beside the files of a set, and beside all stored groups, whether or not those
// have been loaded yet. It may be called during a load, but not during another Check.
func (f *Loader) Check(s Stored, all []Stored, beside *Set) error {
	room, sizes := f.part(loadedPart)-beside.fileBytes, map[uint64]int64{}
	var own, replaced int64
	for _, other := range all {
		size := cmp.Or(beside.storedBytes[other.Hash], f.sizes[other.Hash])
		if size == 0 {
			var err error
			_, size, err = f.try(other, f.part(loadedPart))
			if _, busy := errors.AsType[busyError](err); busy {
				return err
			}
		}
		sizes[other.Hash] = size
		switch {
		case other.Tenant != s.Tenant:
			room -= size
		case other.Namespace == s.Namespace && other.Name == s.Name:
			replaced = size
		default:
			own += size
		}
	}
	f.sizes = sizes
	if f.HasTenants { // The share refuses no edit that takes no more room.
		room = min(room, max(TenantsShare(room), own+replaced))
	}
	groups, size, err := f.try(s, max(room-own, 0))
	f.sizes[s.Hash] = size
	for _, g := range groups {
		if g.Interval != 0 && g.Interval < leastStoredInterval {
			return fmt.Errorf("its interval is %s, and must be at least %s", g.Interval, leastStoredInterval)
		}
	}
	return err
}

// try parses a group within some room, and returns what it would take.
func (f *Loader) try(s Stored, room int64) (_ []*Group, size int64, _ error) {
	l := f.newLoading(room)
	defer l.close()
	groups, err := f.parse(l, s.origin(), s.asFile())
	if err != nil {
		return nil, 0, err
	}
	return groups, l.size.counted, nil
}
