// Package metadata keeps the type, unit and help text of each metric, as senders report them.
//
// Senders repeat it, so it is not replicated as samples are. Each query node keeps what it is sent,
// merges in what the others have, and saves that in its folder. So it outlasts any one node's disk,
// and a restart of them all. A table has a fixed size, and forgets what was reported longest ago.
package metadata

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"hash/maphash"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	method     = "metadata"
	syncPeriod = 2 * time.Second
	day        = 24 * 60 * 60
	// keptDays is how long an entry outlasts its last report.
	keptDays = 30

	entryBytes = 160 // beside its strings
	// Longest is the most bytes that the strings of one entry may have.
	Longest = 4096
	// copies is what a read takes in maps and lists, as a multiple of its entries' size.
	copies = 12
)

// An Entry describes a family of metrics. A family has several if its senders disagree.
type Entry struct {
	Name string `json:"name,omitempty"`
	Type string `json:"type"`
	Help string `json:"help"`
	Unit string `json:"unit"`
	// Owner is the tenant whose senders gave it, as in tenant.StoredLabel.
	Owner string `json:"owner,omitempty"`
}

func (e Entry) size() int64 {
	return int64(entryBytes + len(e.Name) + len(e.Type) + len(e.Help) + len(e.Unit) + len(e.Owner))
}

// A Config is what Open needs.
type Config struct {
	Name, File string
	Bytes      int64 // the most that the table holds
	Topology   func() *topology.Topology
	Peers      *transport.Peers
	Server     *transport.Server
	Pool       *budget.Pool
	Now        func() time.Time // by which entries age
	Logger     *slog.Logger
}

// A Table is one query node's metadata. A nil one drops what it is given.
type Table struct {
	config  Config
	stop    context.CancelFunc
	running sync.WaitGroup

	syncing sync.Mutex
	known   map[string]uint64 // the version that was last merged from each node
	saved   uint64            // the version in the file

	// A write takes mu for each of its entries, so a reader holds it only to take the list.
	mu      sync.RWMutex
	marks   map[uint64]mark
	list    []*heldEntry          // only appended to, or replaced
	held    map[uint64]*heldEntry // the same, by digest
	bytes   int64
	byOwner map[string]int64 // bytes
	version uint64           // drawn anew at each change
}

type heldEntry struct {
	Entry
	day atomic.Int64 // on which it was last reported, since the epoch
}

var digestSeed = maphash.MakeSeed()

// digest tells an entry from all others in this process.
func (e Entry) digest() uint64 { return maphash.Comparable(digestSeed, e) }

// A state is a table in its file, or on its way to another node.
type state struct {
	Version uint64
	Entries []datedEntry
	Marks   map[uint64]mark `json:",omitempty"`
}

type datedEntry struct {
	Entry
	Day int64
}

func newTable(config Config) *Table {
	return &Table{config: config, known: map[string]uint64{}, marks: map[uint64]mark{}, held: map[uint64]*heldEntry{}, byOwner: map[string]int64{}}
}

// Open loads the table, and keeps it in step with the other query nodes until Close.
func Open(config Config) *Table {
	t := newTable(config)
	text, err := os.ReadFile(config.File)
	if err == nil {
		_, err = t.merge(text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("cannot read the saved metadata, which other nodes and senders will repeat", "err", err)
	}
	config.Server.Handle(method, t.serve)
	var ctx context.Context
	ctx, t.stop = context.WithCancel(context.Background())
	t.running.Go(func() { t.run(ctx) })
	return t
}

// Close saves the table.
func (t *Table) Close() {
	t.stop()
	t.running.Wait()
}

func (t *Table) today() int64 { return t.config.Now().Unix() / day }

// Report notes that a sender has given an entry. It keeps no reference to the entry's strings.
func (t *Table) Report(e Entry) {
	if t != nil && e.Name != "" && e.size() <= int64(entryBytes+Longest+len(e.Owner)) {
		t.add(e, t.today(), true)
	}
}

// A Day is the day on which some reports are made. Its zero value has yet to be read from the table's clock, which is slow.
type Day int64

// HasHeard reports whether an entry has already been reported on a day, so that Report would change nothing.
func (t *Table) HasHeard(e Entry, on *Day) bool {
	if t == nil {
		return true
	}
	if *on == 0 {
		*on = Day(t.today())
	}
	return t.hasSince(e, int64(*on))
}

func (t *Table) hasSince(e Entry, day int64) bool {
	t.mu.RLock()
	own := t.held[e.digest()]
	t.mu.RUnlock()
	return own != nil && own.day.Load() >= day
}

// WouldAdd reports whether an entry is new, and there is room for it.
func (t *Table) WouldAdd(e Entry) bool {
	if t == nil {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.held[e.digest()] == nil && t.hasRoomFor(e)
}

func (t *Table) add(e Entry, day int64, fromSender bool) {
	if t.hasSince(e, day) {
		return
	}
	valid := func(s string) string { return strings.Clone(strings.ToValidUTF8(s, "?")) } // so that it survives JSON
	e = Entry{valid(e.Name), valid(e.Type), valid(e.Help), valid(e.Unit), valid(e.Owner)}
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.held[e.digest()]
	if own == nil {
		erased := len(t.marks) > 0 && t.marks[e.hash()].erased()
		if erased && !fromSender || !t.hasRoomFor(e) { // until expire has made room
			return
		}
		if erased {
			t.turn(e.hash())
		}
		own = &heldEntry{Entry: e}
		t.held[e.digest()], t.list = own, append(t.list, own)
		t.charge(e.Owner, e.size())
	}
	if day > own.day.Load() {
		own.day.Store(day)
		t.version = rand.Uint64()
	}
}

// hasRoomFor has a tenant leave the others a quarter as much room as it has itself. The caller holds mu, as for charge.
func (t *Table) hasRoomFor(e Entry) bool {
	room, own := t.room()-e.size(), t.byOwner[e.Owner]
	return room >= 0 && (e.Owner == "" && own == t.bytes || own <= 4*room)
}

func (t *Table) room() int64 { return t.config.Bytes - t.size() }

func (t *Table) size() int64 { return t.bytes + markBytes*int64(len(t.marks)) }

// drop removes the entries that a function picks, which sees each once.
func (t *Table) drop(picks func(*heldEntry) bool) {
	var rest []*heldEntry
	for _, e := range t.list {
		if picks(e) {
			delete(t.held, e.digest())
			t.charge(e.Owner, -e.size())
		} else {
			rest = append(rest, e)
		}
	}
	t.list = rest
}

func (t *Table) charge(owner string, bytes int64) {
	t.bytes += bytes
	if t.byOwner[owner] += bytes; t.byOwner[owner] == 0 {
		delete(t.byOwner, owner)
	}
}

// expire drops the entries that are too old. A table that is nearly full keeps only those of today and yesterday.
func (t *Table) expire() {
	t.mu.Lock()
	defer t.mu.Unlock()
	oldest := t.today() - keptDays
	maps.DeleteFunc(t.marks, func(_ uint64, m mark) bool { return m.Day < oldest })
	if t.size() > t.config.Bytes/8*7 {
		oldest = t.today() - 1
	}
	t.drop(func(e *heldEntry) bool { return e.day.Load() < oldest })
}

// Entries returns those of some tenants, without their owners. They are by name, and those of one name with the latest first.
func (t *Table) Entries(of tenant.Scope, account *budget.Account) ([]Entry, error) {
	t.mu.RLock()
	list, owners, bytes := t.list, map[string]bool{}, int64(0)
	for one := range of.Each() {
		owners[one.Stored()] = true
		bytes += t.byOwner[one.Stored()]
	}
	t.mu.RUnlock()
	if err := account.Reserve(copies * bytes); err != nil {
		return nil, err
	}
	days := map[Entry]int64{}
	for _, own := range list {
		if e := own.Entry; owners[e.Owner] {
			e.Owner = ""
			days[e] = max(days[e], own.day.Load())
		}
	}
	return slices.SortedFunc(maps.Keys(days), func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(days[b], days[a]), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Help, b.Help), cmp.Compare(a.Unit, b.Unit))
	}), nil
}

// encodeUnless returns nothing if the table has the given version.
func (t *Table) encodeUnless(version uint64, account *budget.Account) ([]byte, uint64, error) {
	t.mu.RLock()
	if t.version == version {
		t.mu.RUnlock()
		return nil, version, nil
	}
	s, list, size := state{Version: t.version, Marks: maps.Clone(t.marks)}, t.list, t.size()
	t.mu.RUnlock()
	if err := account.Reserve(size); err != nil {
		return nil, version, err
	}
	s.Entries = slices.Grow(s.Entries, len(list))
	for _, e := range list {
		s.Entries = append(s.Entries, datedEntry{e.Entry, e.day.Load()})
	}
	text, err := account.JSON(s)
	return text, s.Version, err
}

func (t *Table) merge(text []byte) (version uint64, err error) {
	var s state
	if err := json.Unmarshal(text, &s); err != nil {
		return 0, err
	}
	t.mergeMarks(s.Marks)
	for _, e := range s.Entries {
		if day := min(e.Day, t.today()); day > 0 { // A wrong clock must not keep it for ever.
			t.add(e.Entry, day, false)
		}
	}
	return s.Version, nil
}

// serve answers a node that knows one version of the table.
func (t *Table) serve(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	known := d.Uvarint()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	account := t.config.Pool.Open()
	defer account.Close()
	text, _, err := t.encodeUnless(known, account)
	if err != nil || text == nil {
		return nil, err
	}
	return text, t.config.Pool.Hold(ctx, int64(cap(text))) // The reply outlives the account.
}

func (t *Table) run(ctx context.Context) {
	for tick, round := time.Tick(syncPeriod), 0; ctx.Err() == nil; round++ {
		t.Sync(ctx)
		if round%1000 == 0 {
			t.expire()
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
	t.Sync(ctx)
}

// Sync merges the tables of the other query nodes that are in reach, and reports whether the file then has the result.
func (t *Table) Sync(ctx context.Context) bool {
	var pulls sync.WaitGroup
	for _, node := range t.config.Topology().WithRole(topology.Query) {
		if node.Name != t.config.Name && ctx.Err() == nil {
			pulls.Go(func() { t.pull(ctx, node.Name) })
		}
	}
	pulls.Wait()
	return t.save()
}

// pull merges another node's table, if that has changed.
func (t *Table) pull(ctx context.Context, node string) {
	ctx, cancel := context.WithTimeout(ctx, syncPeriod)
	defer cancel()
	var request wire.Encoder
	t.syncing.Lock()
	request.Uvarint(t.known[node])
	t.syncing.Unlock()
	text, err := t.config.Peers.Get(node).Call(ctx, method, request.B)
	t.syncing.Lock() // so that only one is decoded at a time
	defer t.syncing.Unlock()
	account := t.config.Pool.Open()
	defer account.Close()
	decoded := int64(2*len(text) + entryBytes*bytes.Count(text, []byte(",")))
	if err != nil || len(text) == 0 || account.Reserve(decoded) != nil {
		return
	}
	if version, err := t.merge(text); err == nil {
		t.known[node] = version
	}
}

// save writes the table, unless the file has its version already.
func (t *Table) save() (ok bool) {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	account := t.config.Pool.Open()
	defer account.Close()
	text, version, err := t.encodeUnless(t.saved, account)
	if err == nil && text != nil {
		err = renameio.WriteFile(t.config.File, text, 0o644)
	}
	if err != nil {
		t.config.Logger.Debug("cannot save the metadata yet", "err", err)
		return false
	}
	t.saved = version
	return true
}
