package suite

import "testing"

func TestExcludedCasesAreThoseThatPrometheusFails(t *testing.T) { Run(t, Prometheus) }
