package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTextThatStaysSmallIsKept(t *testing.T) {
	for _, text := range []string{`5..`, `label_replace(_0, "class", "${1}xx", "status", "(.)..")`} {
		require.True(t, small(text), text)
	}
	for _, text := range []string{`(a{9}){9}`, `a{1000}`, `${1000}`, `a{2,9}`, `a{1,1000}`, `a{999,}`, `\pL`} {
		require.False(t, small(text), text)
	}
}
