package release

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionNamesTheCommit(t *testing.T) {
	checkout := []debug.BuildSetting{{Key: "vcs.revision", Value: "0123456789abcdef0123456789abcdef01234567"}}
	const pseudo = "v0.0.0-20270108081325-0123456789ab"
	for _, c := range []struct {
		module   string
		settings []debug.BuildSetting
		want     string
	}{
		{"(devel)", nil, Name},
		{"v0.2.0", nil, Name},
		{pseudo, nil, Name + "+0123456"},
		{"v0.2.0", checkout, Name + "+0123456"},
		{pseudo + "+dirty", checkout, Name + "+0123456.modified"},
	} {
		require.Equal(t, c.want, versionOf(&debug.BuildInfo{Main: debug.Module{Version: c.module}, Settings: c.settings}))
	}
}
