package suite

import "testing"

func TestExcludedCasesAreThoseThatPrometheusFails(t *testing.T) {
	Run(t, func(t testing.TB) Target { return NewPrometheus(t) })
}
