package harness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) { Main(m) }

// Under `make test`, this also has the programs ready before any cluster runs, which compiling would starve.
func TestEveryProgramBuilds(t *testing.T) {
	for name := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, MustRun(t, Program(name), "--help"), "usage: fanout")
		})
	}
}
