package record

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
)

// Each node *follows* one file of the record for each of its paths, and evaluates that whatever it has on its disk.
//
//  1. A good text replaces the file's once no live node has that. A node that is silent, or whose own
//     file has gone bad, gives way only to a text that is newer than the one in force.
//  2. A bad text proposes nothing. Nor does the good one before it, if that was waiting.
//  3. A file is removed when a node lets go of it and no live node has its path, or when no node in the topology follows it.
//  4. A new path waits while it has a group's name or a rule of a text that the node has given up, and that is still in force.
//     So does a path whose file was removed without the node, beside a newer one that a live node has.
//     While a new path waits or is bad, the node does not let go of a file that may have been renamed to it.
//     Nor does it while a changed text waits that has a group's name or a rule of that file.
//  5. A node that comes with a path follows the file that is there, unless a live node follows that and it has no group in
//     common with the node's text. Then the two run side by side.
//  6. A text waits if it loses a rule that may have moved into one of the node's bad files, or gains one that may have left one.
//     That goes by the bad file's words, and where those cannot tell, by whether it has changed since the text began to wait.
//     A removal counts as an empty text, but leaves a bad path that has no file to rule 4.
//  7. A node that is out of step, or has a bad file, may have missed a release. So a file that has come since, and that it lacks, counts as one that it
//     has given up, if one of its texts gains a rule of that. Nor does it begin to run a text side by side with such a file.
//  8. If some texts gain a rule's name and others lose it, all of those come into force together, or wait together.
//  9. A text waits while it may read a rule that is new or changed in a good text of the node's that waits.

// An Offer is one of a node's files, or a group that was loaded by the API.
type Offer struct {
	Path, Tenant string
	Stored       bool
	Refused      uint64   // a hash of what it has now, if the node refuses that
	Words        []uint32 // the hashes of the words in that, in order
	LacksRoom    bool     // it is refused only for that, and so must not hold back a later text that makes some

	// These are of its last good text. Hash is 0 if the node has read none since it started.
	Hash   uint64
	Text   []byte
	Groups []*Group // without their history
	Reads  []uint64 // the Rule.Name of each metric that its rules select, in order; 0 stands for any rule's results
}

// A Proposer is a query node as it works out a change.
type Proposer struct {
	Name     string
	Stamp    int64 // the present
	Cluster  string
	Topology int64
	Listed   func(node string) bool
	// Live reports whether another node is ready and has been heard lately. It is asked only if that decides something.
	Live func(node string) bool
	// Covers reports whether the node would offer a path, if there were a file or a group.
	Covers  func(path string) bool
	Retired []Ending // whose series it has ended
}

// Propose returns the change that follows from all of a node's offers, or nil if there is none.
func (r *Record) Propose(by Proposer, offers []Offer) *rulestore.Commit {
	var files, stored []Offer
	for _, o := range offers {
		if o.Stored {
			stored = append(stored, o)
		} else {
			files = append(files, o)
		}
	}
	d := r.draft(by)
	for held := map[string]bool{}; !d.takeFiles(files, held); {
		d = r.draft(by)
	}
	d.takeStored(stored)
	d.forget(by.Retired)
	if d.revised {
		d.noteHistory()
	}
	return d.commit()
}

// takeStored puts the API's groups in force as they are, since all nodes have the same.
func (d *draft) takeStored(offers []Offer) {
	offered := map[uint64]bool{}
	for _, o := range offers {
		id := xxhash.Sum64String(o.Path)
		offered[id] = true
		if f := d.Files[id]; o.Refused == 0 && (f.GetHash() != o.Hash || o.Tenant != "" && f.Tenant != o.Tenant) {
			d.enact(id, o, d.Epoch)
		}
	}
	for id, f := range d.Files {
		if f.Stored && !offered[id] && d.by.Covers(string(f.Path)) {
			d.remove(id)
		}
	}
}

func (d *draft) enact(id uint64, o Offer, proposed uint64) {
	f := &File{Path: []byte(o.Path), Tenant: o.Tenant, Stored: o.Stored, Hash: o.Hash, Text: o.Text, Proposed: proposed, Since: cmp.Or(d.Files[id].GetSince(), d.Epoch)}
	for _, g := range o.Groups {
		f.Groups, d.outlines[g.Id] = append(f.Groups, g.Id), g
	}
	d.Files[id], d.revised = f, true
}

func (d *draft) remove(id uint64) {
	delete(d.Files, id)
	d.revised = true
}

// A follower is another node's holding.
type follower struct {
	*Holding
	node string
}

// A disk is the proposer's files, beside those of the other nodes.
type disk struct {
	*draft
	before      map[string]*Holding // by path
	holdings    []*Holding
	followers   map[uint64][]follower // by file
	badSince    map[string]uint64     // by path, the epoch at which some node got it, if that has no file for it
	atPath      map[string][]uint64   // the files, in order
	behindSince uint64                // the epoch from which the node may have been out of step; the draft's if all that it last had is in force
}

// takeFiles changes the draft by all offers and removals, except those of the paths that are held. If it finds that more must be held,
// it adds them and reports false. The draft is then of no use.
func (d *draft) takeFiles(offers []Offer, held map[string]bool) bool {
	k := d.disk()
	var unplaced []Offer
	had := map[string]*Holding{}
	for _, o := range offers {
		h := k.hold(o)
		if had[o.Path] = h; d.Files[h.File] == nil {
			unplaced = append(unplaced, o)
		}
	}
	gone := k.gone(had, slices.ContainsFunc(unplaced, func(o Offer) bool { return o.Refused != 0 }))
	moves := k.movesOf(offers, had, gone)
	rivals := k.rivals(moves, had)
	for _, h := range rivals {
		held[string(h.Path)] = true
	}
	gone, moves = append(gone, rivals...), append(moves, k.movesOf(nil, nil, rivals)...)
	k.holdForBadFiles(held, moves, offers, had)
	heldAtFirst := len(held)
	for _, o := range offers {
		if !held[o.Path] {
			k.replace(had[o.Path], o)
		}
	}
	givenUp, elsewhere := sync.OnceValue(func() contents { return k.givenUp(gone) }), sync.OnceValue(k.elsewhere)
	waiting := map[*Holding]string{} // with their tenants
	for _, o := range unplaced {
		if h := had[o.Path]; o.Hash == 0 || k.wentBadAsItWaited(o) || held[o.Path] || givenUp().overlaps(o.Groups, 0) || h.File != 0 && elsewhere().overlaps(o.Groups, h.Epoch) {
			waiting[h] = o.Tenant
		} else {
			h.File = xxhash.Sum64(fmt.Append(nil, d.Epoch, " ", o.Path))
			d.enact(h.File, o, h.Epoch)
		}
	}
	renamed := k.mayBeRenamed(slices.Clone(gone), waiting)
	changes := slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool {
		f := d.Files[had[o.Path].File]
		return f == nil || o.Refused != 0 || o.Hash == f.Hash
	})
	for _, h := range gone {
		if held[string(h.Path)] || slices.Contains(renamed, h) || k.mayBeMerged(h, changes) {
			k.holdings = append(k.holdings, h)
		}
	}
	k.removeUnfollowed()
	waits := func(m move) bool { return !k.isMade(m) }
	moves.holdReaders(held, waits)
	if moves.holdLinked(held, waits); len(held) > heldAtFirst {
		return false
	}
	for _, m := range moves {
		if !k.isMade(m) {
			m.holding.WaitsSince = m.since
		}
	}
	if len(k.holdings) > 0 {
		slices.SortFunc(k.holdings, func(a, b *Holding) int { return bytes.Compare(a.Path, b.Path) })
		p := &Proposal{Holdings: k.holdings, Cluster: d.by.Cluster, Topology: d.by.Topology}
		if old := d.last.Proposals[d.by.Name]; old != nil && old.Cluster == p.Cluster {
			p.Topology = min(p.Topology, old.Topology)
		}
		d.Proposals[d.by.Name] = p
	}
	return true
}

func (d *draft) disk() *disk {
	k := &disk{draft: d, before: map[string]*Holding{}, followers: map[uint64][]follower{}, badSince: map[string]uint64{}, atPath: map[string][]uint64{}}
	k.behindSince = d.Epoch
	for _, h := range d.last.Waiting(d.by.Name) {
		k.behindSince = min(k.behindSince, cmp.Or(h.WaitsSince, h.Epoch))
	}
	for _, h := range d.last.Proposals[d.by.Name].GetHoldings() {
		k.before[string(h.Path)] = h
		if h.Refused != 0 {
			k.behindSince = min(k.behindSince, h.RefusedAt)
		}
	}
	for node, p := range d.Proposals {
		for _, h := range p.Holdings {
			k.followers[h.File] = append(k.followers[h.File], follower{h, node})
		}
	}
	for _, p := range d.last.Proposals {
		for _, h := range p.Holdings {
			if h.File == 0 {
				k.badSince[string(h.Path)] = max(k.badSince[string(h.Path)], h.Epoch)
			}
		}
	}
	for id, f := range d.Files {
		if path := string(f.Path); !f.Stored {
			k.atPath[path] = append(k.atPath[path], id)
			slices.Sort(k.atPath[path])
		}
	}
	return k
}

// hold notes an offer, and finds the file that it follows.
func (k *disk) hold(o Offer) *Holding {
	old := k.before[o.Path]
	h := &Holding{Path: []byte(o.Path), Hash: cmp.Or(o.Hash, old.GetHash()), Epoch: k.Epoch, Refused: o.Refused}
	if old != nil && !old.Gone && old.Hash == h.Hash {
		h.Epoch = old.Epoch
	} else if len(k.before) == 0 && o.Hash == 0 { // That the node is new does not make a bad path so.
		h.Epoch = cmp.Or(k.badSince[o.Path], h.Epoch)
	}
	if o.Refused != 0 {
		if h.RefusedAt = k.Epoch; old.GetRefused() == o.Refused {
			h.RefusedAt = old.RefusedAt
		}
	}
	if h.File = k.fileFor(o, old.GetFile()); h.File == 0 && h.Epoch == old.GetEpoch() {
		h.File = old.File // That may have been removed.
	}
	k.holdings = append(k.holdings, h)
	return h
}

// wentBadAsItWaited is rule 2, for a path whose last good text has never been in force.
func (k *disk) wentBadAsItWaited(o Offer) bool {
	return o.Refused != 0 && k.before[o.Path].GetWaitsSince() != 0
}

// replace puts an offer in force if its path has a file and rule 1 allows that.
func (k *disk) replace(h *Holding, o Offer) {
	switch f := k.Files[h.File]; {
	case f == nil || o.Refused != 0:
	case f.Hash == o.Hash && f.Tenant == "" && o.Tenant != "": // Tenants have been switched on.
		k.enact(h.File, o, f.Proposed)
	case f.Hash != o.Hash && !k.keepsText(h.File, h.Epoch > f.Proposed):
		k.enact(h.File, o, h.Epoch)
	}
}

// fileFor is rule 5. It returns 0 if the offer needs a file of its own.
func (k *disk) fileFor(o Offer, followed uint64) uint64 {
	ids := k.atPath[o.Path]
	if i := slices.Index(ids, followed); i > 0 {
		ids = slices.Concat([]uint64{followed}, ids)
	}
	for _, fits := range []func(uint64) bool{
		func(id uint64) bool { return k.Files[id].Hash == o.Hash },
		func(id uint64) bool { return sharesGroup(k.Files[id], o.Groups) },
		func(id uint64) bool { return id == followed || o.Hash == 0 },
		func(id uint64) bool { return !k.keepsPath(id) || k.mayHaveMissed(k.Files[id]) },
	} {
		if i := slices.IndexFunc(ids, fits); i >= 0 {
			return ids[i]
		}
	}
	return 0
}

func sharesGroup(f *File, groups []*Group) bool {
	ids := make(map[uint64]bool, len(f.Groups))
	for _, id := range f.Groups {
		ids[id] = true
	}
	return slices.ContainsFunc(groups, func(g *Group) bool { return ids[g.Id] })
}

// keepsText reports whether another node keeps a file's text in force against one that is newer, or not.
func (k *disk) keepsText(id uint64, newer bool) bool {
	return slices.ContainsFunc(k.followers[id], func(f follower) bool {
		return !f.Gone && f.Hash == k.Files[id].Hash && (!newer || f.Refused == 0 && k.by.Live(f.node))
	})
}

// keepsPath reports whether a live node follows a file, and has its path.
func (k *disk) keepsPath(id uint64) bool {
	return slices.ContainsFunc(k.followers[id], func(f follower) bool { return !f.Gone && k.by.Live(f.node) })
}

// gone returns the files that the node has followed, and whose paths it lacks. A node that comes
// with a bad path may replace another, so it counts as having followed all that its patterns match.
func (k *disk) gone(had map[string]*Holding, hasBadPath bool) (gone []*Holding) {
	for path, ids := range k.atPath {
		switch old := k.before[path]; {
		case had[path] != nil:
		case old.GetGone() && k.Files[old.File] != nil:
			gone = append(gone, proto.CloneOf(old))
		case k.Files[old.GetFile()] != nil:
			gone = append(gone, &Holding{Path: old.Path, File: old.File, Hash: old.Hash, Refused: old.Refused, RefusedAt: old.RefusedAt, Epoch: cmp.Or(old.WaitsSince, k.Epoch), Gone: true})
		case len(k.before) == 0 && hasBadPath && k.by.Covers(path):
			gone = append(gone, &Holding{Path: []byte(path), File: ids[0], Hash: k.Files[ids[0]].Hash, Epoch: k.Epoch, Gone: true})
		}
	}
	return gone
}

// mayBeRenamed returns those of the paths that are gone for which one that waits may be a new name. If it has just the text of some,
// it is theirs. Otherwise it may be that of any which went no later than it came or last changed, and whose text is under no other path now.
func (k *disk) mayBeRenamed(gone []*Holding, waiting map[*Holding]string) []*Holding {
	text := func(h *Holding) uint64 { return cmp.Or(h.Refused, h.Hash) }
	went, waits, placed, unexplained := map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}, map[string]uint64{}
	refusedAt := map[uint64]uint64{} // A bad text may have taken in rules before it was renamed.
	for _, h := range gone {
		went[text(h)], refusedAt[text(h)] = true, max(refusedAt[text(h)], h.RefusedAt)
	}
	for _, h := range k.holdings {
		tenant, is := waiting[h]
		switch {
		case !is:
			placed[text(h)] = true
		case went[text(h)]:
			waits[text(h)], unexplained[tenant] = true, max(unexplained[tenant], refusedAt[text(h)])
		case k.before[string(h.Path)] == nil:
			unexplained[tenant] = max(unexplained[tenant], h.Epoch)
		default:
			unexplained[tenant] = max(unexplained[tenant], h.Epoch, h.RefusedAt)
		}
	}
	return slices.DeleteFunc(gone, func(h *Holding) bool {
		return !waits[text(h)] && (placed[text(h)] && h.Hash == k.Files[h.File].Hash || unexplained[k.Files[h.File].Tenant] < h.Epoch)
	})
}

// mayBeMerged reports whether one of the changed texts that wait has something of a file that is gone.
func (k *disk) mayBeMerged(gone *Holding, changes []Offer) bool {
	if len(changes) == 0 {
		return false
	}
	had := contents{}
	k.add(had, k.Files[gone.File])
	return slices.ContainsFunc(changes, func(o Offer) bool { return had.overlaps(o.Groups, 0) })
}

// contents are the names of some files' groups, and their rules. A rule is there twice, since an edit may keep either its labels or its definition.
// Each has the latest File.Proposed of those.
type contents map[content]uint64

type content struct {
	tenant     string
	name, kept uint64
}

func contentsOf(g *Group) []content {
	all := []content{{g.Tenant, g.Name, 0}}
	for _, r := range g.Rules {
		all = append(all, content{g.Tenant, r.Name, r.Definition}, content{g.Tenant, r.Name, r.Identity})
	}
	return all
}

func (k *disk) add(to contents, f *File) {
	for _, id := range f.Groups {
		for _, c := range contentsOf(cmp.Or(k.outlines[id], k.Groups[id])) {
			to[c] = max(to[c], f.Proposed)
		}
	}
}

// overlaps reports whether some groups have anything of the files that were proposed after an epoch.
func (c contents) overlaps(groups []*Group, after uint64) bool {
	return len(c) > 0 && slices.ContainsFunc(groups, func(g *Group) bool {
		return slices.ContainsFunc(contentsOf(g), func(one content) bool { return c[one] > after })
	})
}

// givenUp returns what is in the texts that the node no longer has, and that other nodes keep in force.
func (k *disk) givenUp(gone []*Holding) contents {
	found := contents{}
	for _, h := range slices.Concat(k.holdings, gone) {
		if f := k.Files[h.File]; f != nil && (h.Gone && k.keepsPath(h.File) || !h.Gone && h.Refused == 0 && h.Hash != f.Hash) {
			k.add(found, f)
		}
	}
	return found
}

// elsewhere returns what is in the files that live nodes have.
func (k *disk) elsewhere() contents {
	found := contents{}
	for id, f := range k.Files {
		if k.keepsPath(id) {
			k.add(found, f)
		}
	}
	return found
}

// removeUnfollowed is rule 3.
func (k *disk) removeUnfollowed() {
	follows := map[uint64]bool{}
	for _, h := range k.holdings {
		follows[h.File] = true
	}
	for path, ids := range k.atPath {
		for _, id := range ids {
			if letsGo := k.before[path].GetFile() == id; !follows[id] && (len(k.followers[id]) == 0 || letsGo && !k.keepsPath(id)) {
				k.remove(id)
			}
		}
	}
}

// changed returns a copy of a message, after a change.
func changed[M proto.Message](m M, change func(M)) M {
	m = proto.CloneOf(m)
	change(m)
	return m
}
