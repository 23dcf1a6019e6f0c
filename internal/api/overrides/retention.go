package overrides

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// Stores go by the cluster's settings, so a node copies its file's retentions into those. One node's word is enough to keep a
// tenant's samples longer. To keep them less long, the files of all query nodes must say the same, and there must be
// at least two. So no one file can end them.

// MethodRetentions asks a query node for the retentions in its file, as the FromFile of a retention.Policy.
const MethodRetentions = "overrides/retentions"

const sharePeriod, shareTimeout = 2 * time.Second, 5 * time.Second

// A Cluster is what a File needs of the other nodes.
type Cluster struct {
	// OtherQueryNodes names them, and CallQueryNode calls one.
	OtherQueryNodes func() []string
	CallQueryNode   func(_ context.Context, node, method string, request []byte) ([]byte, error)
	// EditSettings has the deciding shard commit an edit, which may be made more than once.
	EditSettings func(context.Context, func(settings.Settings) settings.Settings) error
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

// ServeRetentions answers MethodRetentions. A node without a file has none.
func (f *File) ServeRetentions(context.Context, []byte) ([]byte, error) {
	return []byte(retention.Policy{FromFile: f.state.Load().retentions()}.Encode()), nil
}

// differing lists the tenants that two maps differ on.
func differing(a, b map[string]time.Duration) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return a[name] == b[name] })
}

// unshared lists the tenants for which the cluster has not got the file's retention.
func (f *File) unshared(s settings.Settings) []string {
	if f.config.Path == "" || s.Version == 0 {
		return nil
	}
	return differing(f.state.Load().retentions(), s.Retentions.Policy().FromFile)
}

// pendingRetentions leaves out of those the tenants whose retention an operator has set, since no file decides that.
func (f *File) pendingRetentions() []string {
	s := f.config.Settings()
	policy := s.Retentions.Policy()
	return slices.DeleteFunc(f.unshared(s), func(name string) bool { return policy.Tenants[name] != 0 })
}

// whyPending says what a tenant's retention waits for, and how to have it at once.
func (f *File) whyPending(name string) string {
	keep := cmp.Or(f.state.Load().retentions()[name], f.config.Settings().Retention)
	return fmt.Sprintf("The retention of %s is not the file's yet. That needs a finished upgrade, at least the late window, and to shorten it, "+
		"two or more query nodes whose files all say the same. Or run `fanout settings --tenant %[1]s --retention %s`.", name, model.Duration(keep))
}

func (f *File) keepRetentions(ctx context.Context, cluster Cluster) {
	var warned []string
	for sleep.For(ctx, sharePeriod) {
		if f.config.Settings().ClusterVersion < version.V4 || len(f.unshared(f.config.Settings())) == 0 {
			warned = nil
			continue
		}
		heard, own := f.config.Settings(), f.state.Load().retentions()
		others := askOthers(ctx, cluster)
		if agreed(heard, own, others) == heard {
			for _, name := range f.pendingRetentions() {
				if why := f.whyPending(name); len(others) == 0 && !slices.Contains(warned, why) { // No rollout will end this wait.
					f.config.Logger.Warn(why)
					warned = append(warned, why)
				}
			}
			continue
		}
		try, cancel := context.WithTimeout(ctx, shareTimeout)
		err := cluster.EditSettings(try, func(s settings.Settings) settings.Settings {
			if s.Version != heard.Version { // Another node may have acted on a newer file than the others have told of.
				return s
			}
			return agreed(s, own, others)
		})
		if cancel(); err != nil && ctx.Err() == nil {
			f.config.Logger.Warn("cannot hand the file's retentions to the cluster yet", "err", err)
		}
	}
}

// askOthers returns the retentions of each other query node, or nil for one that has not told.
func askOthers(ctx context.Context, cluster Cluster) []map[string]time.Duration {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	nodes := cluster.OtherQueryNodes()
	told := make([]map[string]time.Duration, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			reply, err := cluster.CallQueryNode(ctx, node, MethodRetentions, nil)
			if policy, malformed := retention.EncodedPolicy(reply).Decode(); cmp.Or(err, malformed) == nil {
				told[i] = policy.FromFile
			}
		})
	}
	calls.Wait()
	return told
}

// agreed returns the settings with those of a node's retentions that it may hand over, given what the others have told.
func agreed(s settings.Settings, own map[string]time.Duration, others []map[string]time.Duration) settings.Settings {
	policy := s.Retentions.Policy()
	for _, name := range differing(own, policy.FromFile) {
		wanted, had := cmp.Or(own[name], s.Retention), cmp.Or(policy.FromFile[name], s.Retention)
		dissents := slices.ContainsFunc(others, func(told map[string]time.Duration) bool { return told == nil || told[name] != own[name] })
		switch {
		case dissents && wanted <= had, len(others) == 0 && wanted < had:
		case own[name] == 0:
			delete(policy.FromFile, name)
		case own[name] >= s.LateWindow:
			policy.FromFile[name] = own[name]
		}
	}
	s.Retentions = s.Retentions.WithPolicy(policy)
	return s
}
