package rules

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// mostStoredBytes bounds the text of all groups that are loaded by the API, since each checkpoint of one shard has it all.
// Tenants have mostSharedBytes, so that the share of one that is alone is no less.
const mostStoredBytes, mostSharedBytes = 24 << 20, 28 << 20

// editPause bounds the wait after an edit has met one from another node.
const editPause = 20 * time.Millisecond

// updateStored returns the groups that were loaded by the API, with every edit so far. A cluster that has never had one is not asked.
func (r *Ruler) updateStored(ctx context.Context) (*rulestore.State, error) {
	if !r.mustAsk() {
		return nil, nil
	}
	latest, err := r.ask(ctx)
	if err != nil {
		return nil, err
	}
	return latest.groups, nil
}

func (r *Ruler) heir() string {
	if !r.config.HasTenants {
		return ""
	}
	return r.cluster.Settings().Heir()
}

// groupsOf returns the stored groups that this node runs. One without --tenants has only those of the series that it sees.
func (r *Ruler) groupsOf(state *rulestore.State, heir string) (groups []rulefile.Stored) {
	for _, g := range state.GetGroups() {
		if g.Owner == "" || r.config.HasTenants {
			groups = append(groups, rulefile.Stored{Tenant: cmp.Or(g.Owner, heir), Namespace: g.Namespace, Name: g.Name, Text: g.Text, Hash: g.Hash, Inherited: g.Owner == "" && heir != ""})
		}
	}
	return groups
}

// StoredGroups returns those of one tenant, by namespace and name, with every edit that has been acknowledged.
func (r *Ruler) StoredGroups(ctx context.Context, owner tenant.Scope) ([]*rulestore.Group, error) {
	if r.cluster.Settings().Version == 0 {
		return nil, failure.New(failure.Unavailable, "%s has not heard from the stores yet: try again", r.config.Name)
	}
	state, err := r.updateStored(ctx)
	return slices.DeleteFunc(slices.Clone(state.GetGroups()), func(g *rulestore.Group) bool { return g.Owner != owner.Stored() }), err
}

// StoreGroup adds or replaces a group, whose text is a list of just that group in YAML. The tenant may then have mostGroups, unless that is 0.
func (r *Ruler) StoreGroup(ctx context.Context, owner tenant.Scope, namespace, name string, text []byte, mostGroups int64) error {
	g := rulestore.NewGroup(owner.Stored(), namespace, name, text)
	return r.follower.editing.do(ctx, func() error {
		for {
			reply, err := r.tryToStore(ctx, owner, g, mostGroups)
			switch {
			case reply.GetOverGroups():
				return failure.New(failure.BadData, "tenant %q is at its limit, --%s=%d: delete a group, or have an operator raise it with `fanout settings --tenant`", owner, settings.RuleGroups, mostGroups)
			case !reply.GetOverBytes():
				return err
			case !sleep.For(ctx, rand.N(editPause)):
				return failure.New(failure.Unavailable, "other groups kept being loaded meanwhile: try again")
			}
		}
	})
}

// tryToStore checks that a group has room beside all that have been accepted, and commits it. The reply says OverBytes
// if another node has made an edit in between.
func (r *Ruler) tryToStore(ctx context.Context, owner tenant.Scope, g *rulestore.Group, mostGroups int64) (*rulestore.Reply, error) {
	state, err := r.updateStored(ctx)
	if err != nil {
		return nil, err
	}
	stored := rulefile.Stored{Tenant: owner.String(), Namespace: g.Namespace, Name: g.Name, Text: g.Text, Hash: g.Hash}
	if err := r.files.Check(stored, r.groupsOf(state, r.heir()), r.ruleSet()); err != nil {
		return nil, failure.New(failure.BadData, "the group %q is refused: %w", g.Name, err)
	}
	before, after, others := state.BytesWith(g)
	total, room := uint64(mostStoredBytes), max(mostStoredBytes-others, 0)
	if r.config.HasTenants {
		total, room = mostSharedBytes, rulefile.TenantsShare(max(mostSharedBytes-others, 0))
	}
	if after > max(before, room) {
		return nil, failure.New(failure.BadData, "the groups that are loaded by the API may take %s in all, and yours %s: delete some, or move them into files",
			humanize.IBytes(total), humanize.IBytes(uint64(room)))
	}
	if !r.cluster.Settings().StoresRules {
		if _, err := r.config.Admin.ChangeSettings(ctx, r.config.Query.Watcher, admin.SettingsChange{StoreRules: true}); err != nil {
			return nil, err
		}
	}
	edit := &rulestore.Edit{Group: g, MostGroups: mostGroups, MostBytes: others + after, CheckedBeside: new(state.GetHash())}
	return r.cluster.callRuleStore(ctx, &rulestore.Request{Edit: edit})
}

// DeleteStored deletes a group or, if its name is empty, a whole namespace.
func (r *Ruler) DeleteStored(ctx context.Context, owner tenant.Scope, namespace, name string) error {
	_, err := r.cluster.callRuleStore(ctx, &rulestore.Request{Edit: &rulestore.Edit{Group: rulestore.NewGroup(owner.Stored(), namespace, name, nil)}})
	return err
}
