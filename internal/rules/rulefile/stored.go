package rulefile

import (
	"fmt"
	"slices"
	"time"
)

// A Stored is a group that was loaded by the API. It counts as a file of its own, which is shown under its namespace.
type Stored struct {
	Tenant, Namespace, Name string
	Text                    []byte // YAML: a list of this one group
	Hash                    uint64 // of that
}

// storedMark begins the path of each Stored, and that of no file.
const storedMark = "\x00"

func (s Stored) path() string {
	return fmt.Sprintf("%s%q%q%q", storedMark, s.Tenant, s.Namespace, s.Name)
}

func (s Stored) origin() origin {
	return origin{path: s.path(), file: s.Namespace, title: fmt.Sprintf("group %q of namespace %q", s.Name, s.Namespace), tenant: s.Tenant}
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

// Check returns why a group would be refused beside some rules. It may be called during a load, but not during another Check.
func (f *Loader) Check(s Stored, beside *Set) error {
	l := f.newLoading(f.part(loadedPart) - beside.Bytes + beside.bytesByPath[s.path()])
	defer l.close()
	groups, err := f.parse(l, s.origin(), s.asFile())
	for _, g := range groups {
		if g.Interval != 0 && g.Interval < leastStoredInterval {
			return fmt.Errorf("its interval is %s, and must be at least %s", g.Interval, leastStoredInterval)
		}
	}
	return err
}
