// Package tenant says whose series a request may see, and how they look to it.
//
// In storage a tenant is one more label, which no client can write or read. Everywhere else it is a
// Scope, which travels beside the query and never enters its text. No Scope means "all tenants": code
// that forgets one has the zero Scope, which sees only the series without that label.
package tenant

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

const (
	// Header names a request's tenants, as for Mimir.
	Header = "X-Scope-OrgID"
	// Anonymous is the heir of a cluster that has not recorded a tenant. It is Mimir's name for that.
	Anonymous = "anonymous"

	// LongestName is Mimir's limit, in bytes.
	LongestName = 150
	// MostInScope bounds the tenants of one read, since every fragment names them all.
	MostInScope = 1000

	separator   = "|"
	heirMark    = "="
	punctuation = "!-_.*'()"
)

// ParseName checks the name of one tenant, by Mimir's rules.
func ParseName(text string) (string, error) {
	foreign := func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.ContainsRune(punctuation, c))
	}
	if text == "" || len(text) > LongestName || text == "." || text == ".." || strings.ContainsFunc(text, foreign) {
		return "", fmt.Errorf(`%.200q is not the name of a tenant, which has 1 to %d letters, digits or any of %s, and is neither "." nor ".."`, text, LongestName, punctuation)
	}
	return text, nil
}

// A Scope is the tenants of one request. Equal scopes see the same series with the same labels, so a
// Scope can be part of a key. The zero Scope is that of a cluster without tenants.
//
// One tenant, the heir, owns the series that were stored before the cluster had tenants. Its series have no StoredLabel.
type Scope struct {
	text string // the sorted names, with heirMark before the heir's
}

// Parse reads one name, or several joined by "|", in a cluster that has some heir.
func Parse(text, heir string) (Scope, error) {
	if n := strings.Count(text, separator) + 1; n > MostInScope {
		return Scope{}, fmt.Errorf("%d tenants are named, and a request may name %d", n, MostInScope)
	}
	names := strings.Split(text, separator)
	slices.Sort(names)
	names = slices.Compact(names)
	for i, name := range names {
		if _, err := ParseName(name); err != nil {
			return Scope{}, err
		}
		if name == heir {
			names[i] = heirMark + name
		}
	}
	return Scope{strings.Join(names, separator)}, nil
}

// Key is a text that differs for different scopes, and is empty for the zero Scope. FromKey reads it.
func (s Scope) Key() string { return s.text }

// FromKey is the inverse of Key.
func FromKey(key string) (Scope, error) {
	if key == "" {
		return Scope{}, nil
	}
	before, after, _ := strings.Cut(key, heirMark)
	heir, _, _ := strings.Cut(after, separator)
	return Parse(before+after, heir)
}

// IsZero reports whether s is the scope of a cluster without tenants.
func (s Scope) IsZero() bool { return s.text == "" }

// Several reports whether s has more than one tenant. Its series then show their tenants in ShownLabel.
func (s Scope) Several() bool { return strings.Contains(s.text, separator) }

// String returns the names as a request gives them.
func (s Scope) String() string { return strings.Replace(s.text, heirMark, "", 1) }

// Names lists the tenants. The zero Scope has none.
func (s Scope) Names() []string {
	if s.IsZero() {
		return nil
	}
	return strings.Split(s.String(), separator)
}

// Each yields the scope of each tenant by itself, in the order of their names. The zero Scope yields itself.
func (s Scope) Each() iter.Seq[Scope] {
	return func(yield func(Scope) bool) {
		for text := range strings.SplitSeq(s.text, separator) {
			if !yield(Scope{text}) {
				return
			}
		}
	}
}

// Includes reports whether s has all the tenants that a Scope's String names.
func (s Scope) Includes(names string) bool {
	own := separator + s.String() + separator
	for name := range strings.SplitSeq(names, separator) {
		if !strings.Contains(own, separator+name+separator) {
			return false
		}
	}
	return true
}

// Stored returns the value of StoredLabel in the series of a scope of one tenant.
func (s Scope) Stored() string {
	if s.Several() {
		panic("tenant: a series cannot belong to " + s.String())
	}
	if strings.HasPrefix(s.text, heirMark) {
		return ""
	}
	return s.text
}

// Sees reports whether s has the tenant of the series with some value of StoredLabel.
func (s Scope) Sees(stored string) bool {
	for one := range s.Each() {
		if one.Stored() == stored {
			return true
		}
	}
	return false
}
