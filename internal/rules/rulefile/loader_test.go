package rulefile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileWhoseLaterDocumentsAreLeftOutIsNamed(t *testing.T) {
	f := newFolder(t, 256<<20)
	set := f.load("groups: [{name: a}]\n---\ngroups: [{name: b}]\n")
	require.Len(t, set.Groups, 1)
	require.Len(t, set.Refused, 1)
	require.ErrorContains(t, set.Refused[0], f.dir+"/0: only its first YAML document")
	require.Nil(t, f.load())

	set = f.load("groups: [{name: a}, {name: b}]\n---\n")
	require.Len(t, set.Groups, 2)
	require.Empty(t, set.Refused)
}
