package ha

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWithinKnowsEveryFieldOfTheState(t *testing.T) {
	require.Equal(t, 12, new(State).ProtoReflect().Descriptor().Fields().Len(), "State.Within must copy or divide a new field")
}
