package overlay

// Next turns the source into a release that exists only for the tests of upgrades. It knows one more cluster version,
// and changes one thing of each kind in the way that docs/internals/formats.md asks of a real release.
var Next = []Edit{
	{"internal/base/release/release.go", "const Name = ", `const Name = "after-" + `},
	{"internal/base/version/version.go", "	Oldest = ", "	Oldest = Newest - 1\n	_ = "},
	{"internal/base/version/version.go", "	Newest = ", "	Newest = 1 + "},
	{"internal/base/version/version.go", "Newest: Prerelease}", "Oldest: Prerelease, Newest: Prerelease}"},

	// Messages: once the new version is in force, every call has another name and a longer body. Both forms are understood.
	{"internal/cluster/transport/call.go", "import (", "import (\n" + importVersion},
	{"internal/cluster/transport/call.go", "	return frame{kind: kindCall,", `	if c.link.peer.peers.Version().Get() == version.Newest {
		method, request = method+"+", append([]byte{0xff}, request...)
	}
	return frame{kind: kindCall,`},
	{"internal/cluster/transport/serverlink.go", "		case kindCall:\n", `		case kindCall:
			if method, isNew := strings.CutSuffix(f.method, "+"); isNew {
				f.method, f.body = method, f.body[min(1, len(f.body)):]
			}
`},

	// Files: the new version's log entries and checkpoints have one more field at their start.
	{"internal/store/shard/entry.go", "{ e.Byte(versionOffset + byte(v)) }", `{
	e.Byte(versionOffset + byte(v))
	if v == version.Newest {
		e.String("next")
	}
}`},
	{"internal/store/shard/entry.go", "	return version.Cluster(format - versionOffset)", `	if format == newest && d.String() != "next" {
		d.Fail(wire.ErrMalformed)
	}
	return version.Cluster(format - versionOffset)`},

	// A rule of Apply: under the new version, a sample may be two seconds less far ahead.
	{"internal/store/shard/command.go", "import (", "import (\n" + importVersion},
	{"internal/store/shard/command.go", "(*entryWriter).run,", `func(a *entryWriter, body []byte) error {
		if a.version == version.Newest {
			a.maxAhead -= 2000
		}
		return a.run(body)
	},`},

	// An answer: deg gives what rad did. As after an upgrade of Prometheus, this build cannot give the old answer at all.
	{"internal/promql/plan/version.go", "const EvaluatorVersion = ", "const EvaluatorVersion = 1 + "},
	{"internal/promql/plan/version.go", "map[int][]string{", `map[int][]string{EvaluatorVersion: {"` + ChangedInNext + `"},`},
	{"internal/promql/operator/function.go", "return v * (180 / math.Pi)", "return v * (math.Pi / 180)"},
	{"internal/promql/upstream/stop.go", "func init() {\n", "func init() {\n	promql.FunctionCalls[\"deg\"] = promql.FunctionCalls[\"rad\"]\n"},
}

// ChangedInNext is the function whose answers Next changes.
const ChangedInNext = "deg"

const importVersion = `"github.com/fanoutdb/fanout/internal/base/version"`
