// Package e2e tests Fanout from outside: real processes, real sockets, real clients.
package e2e

import (
	"testing"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// small starts the least cluster that there is.
func small(t *testing.T, flags ...string) *harness.Cluster {
	t.Helper()
	c := harness.Up(t, append([]string{"--stores", "3", "--queries", "1"}, flags...)...)
	enterStateOfGrowth(t, c)
	return c
}

func fanout(args ...string) []string { return append([]string{harness.Program("fanout")}, args...) }
