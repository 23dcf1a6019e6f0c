// Package known marks the checks that an open bug fails.
//
// Such a check is skipped while it fails, and fails once it passes, so that the tables of this folder's README stay true.
package known

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// T is what testify's assertions need.
type T interface {
	Errorf(format string, args ...any)
	FailNow()
}

// Bug runs a check that the bug with this id fails, and ends the test.
func Bug(t testing.TB, id string, check func(T)) {
	t.Helper()
	Race(t, id, check)
	t.Fatalf("%s no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", id)
}

// Race is Bug for one that depends on timing. It returns if the check passes.
func Race(t testing.TB, id string, check func(T)) {
	t.Helper()
	var f failures
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&f)
	}()
	if <-done; len(f) > 0 {
		t.Skipf("known issue %s: %s", id, strings.Join(f, "\n"))
	}
}

type failures []string

func (f *failures) Errorf(format string, args ...any) { *f = append(*f, fmt.Sprintf(format, args...)) }
func (f *failures) FailNow()                          { runtime.Goexit() }
