package overrides

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// Stores go by the cluster's settings, so a node hands its file's retentions to those. This file only finds out what the nodes'
// files state. settings.Decide says what follows from that.

// MethodStatement asks a query node what its file says now. Release 0.4.0 asked by another method, and took a missing key
// for a wish. That one is not served, so such a node shortens nothing beside a newer one.
const MethodStatement = "overrides/statement"

const sharePeriod, surveyTimeout, shareTimeout = 2 * time.Second, 3 * time.Second, 5 * time.Second

// QueryNodes is what a File needs of the others.
type QueryNodes interface {
	OtherQueryNodes() []string
	CallQueryNode(_ context.Context, node, method string, request []byte) ([]byte, error)
}

// A renaming has the heir's name, and the one that it is about to get. It is the request of MethodStatement.
type renaming struct{ From, To string }

// A statement is the reply.
type statement struct {
	Retentions map[string]int64 // in milliseconds
	IsCurrent  bool             // they are from the file, and not from a copy or the last good one
	Detaches   bool             // the renaming would lose some overrides, or some of their retention
}

func (o *Overrides) retentions() map[string]time.Duration {
	byTenant := map[string]time.Duration{}
	for name, t := range o.Tenants {
		if t.Retention != nil {
			byTenant[name] = time.Duration(*t.Retention).Truncate(time.Millisecond)
		}
	}
	return byTenant
}

// keys returns those that the file gives the tenant.
func (t *Tenant) keys() (given map[string]any) {
	var node yaml.Node
	if err := cmp.Or(node.Encode(t), node.Decode(&given)); err != nil {
		panic(err) // as in Text
	}
	return given
}

// statement reads the file first, since an operator may have edited it just before a command.
func (f *File) statement(ctx context.Context, r renaming) statement {
	o, isCurrent := f.reload(ctx)
	s := statement{Retentions: map[string]int64{}, IsCurrent: isCurrent}
	for name, keep := range o.retentions() {
		s.Retentions[name] = keep.Milliseconds()
	}
	s.Detaches = s.Retentions[r.To] < s.Retentions[r.From]
	next := o.Of(r.To).keys()
	for key := range o.Of(r.From).keys() {
		_, stays := next[key]
		s.Detaches = s.Detaches || !stays
	}
	return s
}

// ServeStatement answers MethodStatement.
func (f *File) ServeStatement(ctx context.Context, request []byte) ([]byte, error) {
	var r renaming
	if err := json.Unmarshal(request, &r); err != nil {
		return nil, err
	}
	return json.Marshal(f.statement(ctx, r))
}

// Survey asks every query node what its file says. heir is the name that the heir is about to get, or "". A node that is silent agrees to nothing.
func (f *File) Survey(ctx context.Context, nodes QueryNodes, heir string) settings.Files {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	known, others := f.config.Settings(), nodes.OtherQueryNodes()
	r := renaming{known.Heir(), cmp.Or(heir, known.Heir())}
	request, _ := json.Marshal(r) // If a name is no UTF-8, the others are silent.
	told := make([]statement, 1+len(others))
	var calls sync.WaitGroup
	for i, node := range others {
		calls.Go(func() {
			if reply, err := nodes.CallQueryNode(ctx, node, MethodStatement, request); err != nil || json.Unmarshal(reply, &told[1+i]) != nil {
				told[1+i] = statement{}
			}
		})
	}
	told[0] = f.statement(ctx, r)
	calls.Wait()

	files := settings.Files{Longest: map[string]time.Duration{}, AsOf: known.Version}
	for i, node := range append([]string{"this node"}, others...) {
		for name, millis := range told[i].Retentions {
			files.Longest[name] = max(files.Longest[name], time.Duration(millis)*time.Millisecond)
		}
		if told[i].Detaches {
			files.Detached = cmp.Or(files.Detached, node)
		}
	}
	if len(others) > 0 {
		files.Agreed = maps.Clone(files.Longest)
		maps.DeleteFunc(files.Agreed, func(name string, keep time.Duration) bool {
			return slices.ContainsFunc(told, func(s statement) bool { return !s.IsCurrent || s.Retentions[name] != keep.Milliseconds() })
		})
	}
	return files
}

// PendingRetentions has a sentence for each tenant whose retention is not what this node's file says, with the way to end that.
// It leaves out those that an operator's command has set, since no file decides them.
func (f *File) PendingRetentions() (why []string) {
	s := f.config.Settings()
	if s.Version == 0 {
		return nil
	}
	own, policy := f.state.Load().retentions(), s.Retentions.Policy()
	names := slices.AppendSeq(slices.Collect(maps.Keys(own)), maps.Keys(policy.FromFile))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		switch stated, had := own[name], policy.FromFile[name]; {
		case stated == had || policy.Tenants[name] != 0:
		case stated == 0:
			why = append(why, fmt.Sprintf("The retention of %s has left this node's overrides, so it stays at %s. "+
				"To end it, run `fanout settings --tenant %[1]s --retention %[3]s`.", name, model.Duration(had), retention.Unset))
		default:
			why = append(why, fmt.Sprintf("The retention of %s is not the file's yet. That needs a finished upgrade, at least the late window, and to shorten it, "+
				"two or more query nodes whose files all say the same. Or run `fanout settings --tenant %[1]s --retention %s`.", name, model.Duration(stated)))
		}
	}
	return why
}

func (f *File) keepRetentions(ctx context.Context, nodes QueryNodes, decide func(context.Context, settings.Wish) error) {
	var before, warned map[string]bool
	for sleep.For(ctx, sharePeriod) {
		if wish, changes := f.wish(ctx, nodes); changes {
			try, cancel := context.WithTimeout(ctx, shareTimeout)
			err := decide(try, wish)
			if cancel(); err != nil && ctx.Err() == nil {
				f.config.Logger.Warn("cannot hand the file's retentions to the cluster yet", "err", err)
			}
			continue
		}
		now, told := map[string]bool{}, map[string]bool{}
		for _, why := range f.PendingRetentions() {
			if now[why], told[why] = true, before[why]; told[why] && !warned[why] { // At first, the change may only have yet to be heard of.
				f.config.Logger.Warn(why)
			}
		}
		before, warned = now, told
	}
}

// wish returns what the files ask of the cluster, and whether that would change anything. It waits for the other nodes only to shorten.
func (f *File) wish(ctx context.Context, nodes QueryNodes) (w settings.Wish, changes bool) {
	s, own := f.config.Settings(), f.state.Load().retentions()
	had := s.Retentions.Policy().FromFile
	maps.DeleteFunc(own, func(name string, keep time.Duration) bool { return keep == had[name] })
	if s.ClusterVersion < version.V4 || len(own) == 0 {
		return w, false
	}
	wouldChange := func() bool {
		next, _, err := s.Decide(s, w, time.Now())
		return err != nil || next != s
	}
	if w.Files.Longest = own; wouldChange() {
		return w, true
	}
	w.Files = f.Survey(ctx, nodes, "")
	return w, wouldChange()
}
