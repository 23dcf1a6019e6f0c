package planted

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A flaw is a change to the replication protocol, and the search that must refute it.
type flaw struct {
	scenario, bounds string
	symptom          string
	edits            []edit
}

const (
	lostEntry    = "has lost a committed entry"
	unheard      = "begins a history without a word"
	awaitsAbsent = "the child waits for a store that is away"
	oneDisk      = "leaves the child's hashes on one disk"
	staleRead    = "answers for hashes that it has given away"
	overlap      = "takes back hashes that the child has"
	stuck        = "does not heal"
)

var flaws = map[string]flaw{
	// These two lost writes in an earlier protocol, each in one seed of the simulation in thousands.
	"an empty disk takes the word of stores that have no log": {"move-two", "1,0,0,join", lostEntry, []edit{
		{"replica/join.go", "		if r.lost || newest.index == 0 || ", "		if r.lost && newest.index > 0 || "},
	}},
	"one of four voters hears only two others": {"move", "1,1,1,join", lostEntry, []edit{
		{"replica/join.go", "	if p.lost > 0 && !p.anyJoined {", `	if len(newest.voters) == 4 && len(p.silent) == 1 { p.silent = nil }
	if p.lost > 0 && !p.anyJoined {`},
	}},

	"the poll leaves out the outgoing voter": {"demotion", "1,1,1,join", lostEntry, []edit{
		{"replica/join.go", "asked := newest.electorate()", "asked := slices.Clone(newest.voters)"},
	}},
	"the poll leaves out the voters of a proposed configuration": {"promotion", "1,1,1,join", lostEntry, []edit{
		{"replica/join.go", "ask(r.proposed.voters)", "ask(nil)"},
	}},
	"a replica may vote again in the polled term": {"steady", "1,1,1,join", "could vote twice", []edit{
		{"replica/join.go", "l.term, l.vote, l.dirty = term, self, true", "l.term, l.vote, l.dirty = term, 0, true"},
	}},
	"a replica joins before it has copied the best log": {"steady", "1,0,0,heal", lostEntry, []edit{
		{"replica/join.go", "	case g.log.last().before(g.rejoinAt):", "	case false:"},
	}},

	"a mark covers no entries": {"lagging", "1,1,0,heal", lostEntry, []edit{
		{"replica/marks.go", "hasEntries && hasVote", "(hasEntries || true) && hasVote"},
	}},
	"marks outlive a run on another machine": {"lagging", "1,1,0,heal", lostEntry, []edit{
		{"replica/marks.go", "g.current = false", "_ = g"},
	}},

	"two followers drop each other's pre-votes": {"takeover-amid-a-move", "0,1,1,join", "elect nobody", []edit{
		{"replica/takeover.go", "from.name < g.core.name", "slices.Index(g.preferredLeaders, from.name) < slices.Index(g.preferredLeaders, g.core.name)"},
	}},

	"a store drops its tombstone": {"move-back", "1,0,1,join", lostEntry, []edit{
		{"replica/core.go", "	c.tombstones[g.shard] = g.log\n", ""},
	}},

	// The first of these lost writes on real processes.
	"a recovery forks beside a leader": {"steady", "0,1,1,heal+recover", lostEntry, []edit{
		{"replica/recover.go", "if len(unwilling) > 0 {", "if false {"},
		unheardStoresIgnored,
		{"replica/recover.go", "	if !g.leaderless() {", "	if false {"},
		{"replica/history.go", " && !f.drops(r.last)", ""}, // or else the shard only stops, with both histories
	}},
	"a recovery may leave out a quorum": {"move", "0,1,1,heal+recover", lostEntry, []edit{
		{"replica/recover.go", "case rest != nil:", "case rest != nil && false:"},
		unheardStoresIgnored,
	}},
	"a recovery may leave out one of only two voters": {"two-voters", "1,1,0,heal+recover", lostEntry, []edit{
		unheardStoresIgnored,
		{"replica/search_test.go", "	if !founded && !forked {", "	if !founded || forked {"}, // or else the search stops at the fork, before it has lost anything
	}},
	"one restored store rolls its shard back": {"steady", "1,0,0,heal", lostEntry, []edit{
		{"replica/restore.go", "if len(s.notRestored()) > 0 || ", "if "},
	}},
	"a rollback goes on in the backup's term": {"steady", "1,0,0,heal+rollback", lostEntry, []edit{
		{"replica/restore.go", "	l.cut(base{", "	r.fork.term = 1\n	l.cut(base{"},
		{"replica/restore.go", "	l.seed, l.machineCorrupt =", "	l.base.configuration.fork = fork{}\n	l.seed, l.machineCorrupt ="},
	}},

	"only the wanted stores are witnesses": {"move-back", "1,0,0,rest", unheard, []edit{
		{"replica/witness.go", "asked = s.topology.Stores()", "if s.doubts(asked) { asked = s.topology.Stores() }"},
	}},
	"an old topology says where a shard has been": {"moved", "1,0,0,rest+stale", unheard, []edit{
		{"replica/witness.go", "asked = s.topology.Stores()", "asked = s.topology.MayHold(s.shard)"},
	}},

	"a replica that gives way keeps no copy": {"steady", "2,0,0,rest", "erases", []edit{
		{"replica/aside.go", "if g.yield.copied || ", "if true || "},
	}},
	"a folder from before a second init is overwritten": {"steady", "2,0,0,rest", "neither served nor reported", []edit{
		{"replica/history.go", "	case own.sameHistory(other):", "	case own.fork == other.fork:"},
		{"replica/repair.go", "	if g.phase != recovering {\n		g.giveWay(", "	if false {\n		g.giveWay("},
	}},
	"a follower trusts its commit index": {"two-voters", "1,0,0,timers", "serve different writes", []edit{
		{"replica/group.go", " && g.log.contradicts(m)", " && false"},
	}},

	// These are the two ways to give each disk a member id of its own; see journal 038.
	"a disk that has a member id is trusted": {"steady", "1,0,0,heal", lostEntry, append([]edit{
		{"replica/join.go", "	if p.lost > 0 && !p.anyJoined {", "	if !s.log.lost { return poll{term: s.log.term, best: s.log.last()} }\n	if p.lost > 0 && !p.anyJoined {"},
	}, newMember...)},
	"an empty disk is a new member": {"two-voters", "1,0,0,heal", stuck, newMember},
}

var flawsOfSplits = map[string]flaw{
	"a child polls at its birth": {"dead-store", "0,0,0,heal", awaitsAbsent, []edit{
		{"replica/split.go", "first.index > parent.bornThrough", "false"},
	}},
	"a mark does not say that a split is new": {"dead-store", "1,0,1,birth", awaitsAbsent, []edit{
		{"replica/marks.go", "g.log.reaches(m), m.BornThrough", "g.log.reaches(m), m.LastIndex"},
	}},
	"a child that is born again skips its poll": {"in-place", "1,0,0,heal", lostEntry, []edit{
		{"replica/split.go", "if g.current && first.index > max(parent.rejoinAt.index, parent.answerAfter.index) {", "if true {"},
	}},
	"a child that is older than its process skips its poll": {"dead-store", "1,0,0,heal", lostEntry, []edit{
		{"replica/split.go", " && first.index > max(parent.rejoinAt.index, parent.answerAfter.index)", ""},
	}},
	"a mark does not say that a child has run": {"idle-parent", "1,0,0,birth", lostEntry, []edit{
		{"replica/marks.go", "	c.noteBirths()\n", ""},
	}},
	"a child of a refilled parent hides the lost disk": {"in-place", "0,0,0,heal+two-lost", "goes on from two lost disks", []edit{
		{"replica/birth.go", "return l.lost || split <= l.refilledTo", "return false"},
	}},
	"a store that never had the child counts as a lost disk": {"skipped", "1,0,1,heal", stuck, []edit{
		{"replica/core.go", "lost: !c.neverHad(shard)", "lost: true"},
	}},
	"an empty child is opened before the birth, and kept": {"in-place", "0,0,0,heal", stuck, []edit{
		{"replica/core.go", "lacking && c.awaitsBirth(shard)", "false"},
		{"replica/split.go", "return !copying && ", "return false && !copying && "},
	}},
	"a parent that skips its split by a snapshot gets no child": {"skipped", "0,0,0,heal", stuck, []edit{
		{"replica/split.go", "return !born || ", "return !born || c.group(shard) == nil || "},
	}},
	"a split that is replayed replaces the child": {"in-place", "1,0,0,heal", "erases", []edit{
		{"replica/split.go", " && !slices.Contains(child.log.births(), b)", " && child.phase != nascent"},
		{"replica/split.go", "child.log.hasData() || child.machine.Durable() > b.Index || ", ""},
		{"replica/split.go", "	l.cut(first)", "	l.slots = nil\n	l.cut(first)"},
	}},
	"the parent sheds before the child has a log": {"short-logs", "0,0,0,heal", oneDisk, []edit{
		{"replica/split.go", "		err := machine.Bear(b.Split, child.machine)\n", "		err := errors.Join(machine.Bear(b.Split, child.machine), machine.Shed(b.Split))\n"},
	}},
	"the child starts before the parent has shed it": {"in-place", "0,0,0,heal", staleRead, []edit{
		{"replica/split.go", "g.working || g.core.awaitsBirth(g.shard)", "g.working"},
		{"replica/group.go", " || g.trailsChild()", ""},
	}},
	"a split in the middle of a batch is passed over": {"in-place", "1,0,0,heal", "for hashes that it", []edit{
		{"replica/apply.go", "} else if i > 0 {", "} else if false {"},
	}},
	"a machine takes a stale writer's samples": {"in-place", "1,0,0,heal", "a write for hashes that it does not own", []edit{
		{"replica/search_halves_test.go", "		if owned {", "		if owned || m.shard == 0 {"},
	}},
	"a recovery takes back the child's hashes": {"child-moves", "0,0,0,heal+relapse", overlap, []edit{
		{"replica/recover.go", `err == nil && why != ""`, "false"},
	}},
	"a rollback takes back the child's hashes": {"child-moves", "0,0,0,heal+rollback", overlap, []edit{
		{"replica/restore.go", ` || g.overlap() != ""`, ""},
	}},
	"a fork asks none of the child's stores": {"child-moves", "0,0,0,heal+rollback", overlap, []edit{
		{"replica/witness.go", "asked = s.topology.Stores()", ""},
	}},
	"a backup may have a child and its unsplit parent": {"in-place", "0,0,0,heal+restore", overlap, []edit{
		{"replica/core.go", " || len(l.seed.births) > 0", ""},
	}},
	"a backup forgets the split": {"short-logs", "0,0,0,heal+restore", staleRead, []edit{
		{"replica/restore.go", ", births: from.births}", "}"},
	}},
}

// newMember has an empty disk go the way of a new member: the leader takes its
// predecessor's vote, it joins as a learner, and only then is it made a voter.
var newMember = []edit{
	{"replica/join.go", "	case g.log.exists():\n", "	case g.log.lost && slices.Contains(g.newestConfiguration().electorate(), g.core.name):\n	case g.log.exists():\n"},
	{"replica/reshape.go", "		case !r.votes(name) && g.core.inTouch(name) && g.mayVote(name, r):", `		case g.reportOf(name) != nil && g.reportOf(name).lost:
			if !r.votes(name) { continue }
			next = r.withoutVoter(name)
		case !r.votes(name) && g.core.inTouch(name) && g.mayVote(name, r):`},
}

var refutation = regexp.MustCompile(`after \d+ states: .*\n.*`)

func TestTheSearchRefutesFlawedProtocols(t *testing.T) {
	for name, f := range flaws {
		t.Run(name, func(t *testing.T) {
			if strings.Contains(f.bounds, "rest") || strings.Contains(f.bounds, "timers") {
				f.refute(t, "TestSearchOfCommands", "-commands")
			} else {
				f.refute(t, "TestSearch", "-search")
			}
		})
	}
}

func TestTheSearchRefutesFlawedSplits(t *testing.T) {
	for name, f := range flawsOfSplits {
		t.Run(name, func(t *testing.T) { f.refute(t, "TestSearchOfSplits", "-split") })
	}
}

func (f flaw) refute(t *testing.T, test, flag string) {
	planted := overlayOf(t, f.edits)
	if !*plant {
		return
	}
	output, _ := exec.Command("go", "test", "-vet=off", "-timeout=0", "-overlay", planted, "../../internal/replica",
		"-run", "^"+test+"$/^"+f.scenario+"$", flag, f.bounds).CombinedOutput()
	found := string(refutation.Find(output))
	require.NotEmpty(t, found, "%s", output)
	require.Contains(t, found, f.symptom)
	t.Log(found)
}

// unheardStoresIgnored has a recovery ask only the stores in reach.
var unheardStoresIgnored = edit{"replica/witness.go", "	return without(asked, s.self)",
	"	return slices.DeleteFunc(without(asked, s.self), func(name string) bool { return s.recovers && s.recent(name) == nil })"}
