// Package release names the running build.
//
// The name is in the source, and Go records the commit. So every way of building, `go install` too, gives the same version.
package release

import (
	"runtime/debug"
	"strings"
	"sync"

	"golang.org/x/mod/module"
)

// Name is the semantic version of the release that this source is, or with "-pre", of the one that it leads to.
const Name = "0.4.0-pre.2"

// Version returns Name with the commit, such as 0.2.0+f3fbc21. It is Name alone if the build recorded no commit.
var Version = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return Name
	}
	return versionOf(info)
})

func versionOf(info *debug.BuildInfo) string {
	// A build from a module cache has no checkout, but its pseudo-version ends in the commit.
	commit, _ := module.PseudoVersionRev(info.Main.Version)
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" {
			commit = setting.Value
		}
	}
	const short = 7
	if len(commit) < short {
		return Name
	}
	if strings.HasSuffix(info.Main.Version, "+dirty") {
		return Name + "+" + commit[:short] + ".modified"
	}
	return Name + "+" + commit[:short]
}
