package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

// ConfirmGap is the parameter by which an operator confirms that shards were down for over a day.
const ConfirmGap = "confirm-gap"

// SingleTenant is the flag that names the cluster's tenant, and the parameter that renames it.
const SingleTenant = "single-tenant"

// These parameters say whose limits a change is of: one tenant's, or those of all that have none of their own.
const OfTenant, OfAllTenants = "tenant", "all-tenants"

// settingsTimeout outlasts an election, and then the spread of a change to every shard.
const settingsTimeout = 15 * time.Second

// Settings is the data of /api/v1/settings.
type Settings struct {
	Version uint64            `json:"version"`
	Values  map[string]string `json:"values"` // by the names of their flags
	// Tenant is the one whose series the cluster holds, once a request has named it.
	Tenant string `json:"tenant,omitempty"`
	// AllTenants has the limits of a tenant that has none of its own, by their names, and Tenants has those of the others. 0 is no limit.
	AllTenants map[string]int64            `json:"allTenants,omitempty"`
	Tenants    map[string]map[string]int64 `json:"tenants,omitempty"`
	Retentions
	// RetentionNotes tell of the retentions that have been shortened within a day, and of those that differ from the node's overrides.
	RetentionNotes []string `json:"retentionNotes,omitempty"`
	// Behind names the stores with a replica that is not known to go by this version.
	Behind []string `json:"behind,omitempty"`
	// UnconfirmedGapSeconds is the longest downtime that any shard leaves out of its samples' age.
	UnconfirmedGapSeconds int64 `json:"unconfirmedGapSeconds,omitempty"`
	// Uneven says which hours are hidden since only some shards have them.
	Uneven string `json:"uneven,omitempty"`
	// PartialBefore is the time before which an operator has accepted answers from only some shards.
	PartialBefore time.Time `json:"partialBefore,omitzero"`
}

func (s *server) settings() Settings {
	known := s.Query.Settings()
	if known.Version == 0 {
		return Settings{}
	}
	shown := Settings{Version: known.Version, Values: known.Values().Text(), Tenant: known.Tenant}
	if uneven := s.Query.View().Uneven; uneven != nil {
		shown.Uneven = uneven.String()
	}
	if known.PartialBefore != 0 {
		shown.PartialBefore = time.UnixMilli(known.PartialBefore).UTC()
	}
	for _, store := range s.Query.Stores() {
		if slices.ContainsFunc(store.Shards, func(r feed.Replica) bool { return r.SettingsVersion < known.Version }) {
			shown.Behind = append(shown.Behind, store.Name)
		}
		for _, r := range store.Gaps() {
			if r.GapEnd > known.ConfirmedThrough {
				shown.UnconfirmedGapSeconds = max(shown.UnconfirmedGapSeconds, r.Gap/1000)
			}
		}
	}
	return shown
}

func (s *server) showSettings(c *call) error {
	shown := s.settings()
	if shown.Version == 0 {
		return failure.New(failure.Unavailable, "%s has not heard the cluster's settings from any store yet", s.Name)
	}
	shown.Retentions, shown.RetentionNotes = retentionsFor(c.tenants, s.Query.Settings()), s.retentionNotes(c.tenants)
	if s.Tenants != nil {
		shown.addLimits(s.Tenants.Limits(), c.tenants)
	}
	return c.replyWith(shown)
}

// addLimits adds those of some tenants, or of all for an operator.
func (s *Settings) addLimits(table settings.LimitTable, asker tenant.Scope) {
	limitsOf := func(name string) map[string]int64 {
		named := map[string]int64{}
		for limit, value := range table.Of(name) {
			named[settings.Limit(limit).String()] = value
		}
		return named
	}
	s.Tenants = map[string]map[string]int64{}
	if !asker.IsZero() {
		for one := range asker.Each() {
			s.Tenants[one.String()] = limitsOf(one.String())
		}
		s.Tenant = ""
		return
	}
	for name := range table {
		s.Tenants[name] = limitsOf(name)
	}
	for name := range s.TenantRetentions {
		s.Tenants[name] = limitsOf(name)
	}
	delete(s.Tenants, settings.AllTenants)
	s.AllTenants = limitsOf(settings.AllTenants)
}

// checkForTenants refuses limits that nothing would apply, and a new heir whose own series would then be out of reach.
func (s *server) checkForTenants(ctx context.Context, change admin.SettingsChange) error {
	others, rules := 0, s.Query.Settings().Rules()
	for name := range change.Retentions.Tenants {
		if name != rules.Heir && rules.OfTenant(name, 0) == 0 { // A file of overrides may have given it a retention.
			others++
		}
	}
	if len(change.Limits.Values)+others > 0 && s.Tenants == nil {
		return failure.New(failure.BadData, "%s has no tenants to limit: start the query nodes with --tenants", s.Name)
	}
	return s.checkHeir(ctx, change.Tenant)
}

func (s *server) changeSettings(c *call) error {
	text, err := c.settingsText()
	if err != nil {
		return err
	}
	change, err := parseChange(text, c.Form[retention.FilterFlag])
	if err == nil {
		err = s.checkFilters(change.Retentions.Filters)
	}
	if err != nil {
		return failure.New(failure.BadData, "%w", err)
	}
	ctx, cancel := context.WithTimeout(c.Context(), settingsTimeout)
	defer cancel()
	if err := s.checkForTenants(ctx, change); err != nil {
		return err
	}
	change.User, change.Client = userOf(c.Request), c.RemoteAddr
	if change.ConcernsFiles() {
		change.Files = s.surveyFiles(ctx, change.Tenant)
	}
	changed, err := s.Admin.ChangeSettings(ctx, s.Query.Watcher, change)
	if err = s.logOutcome(c.Request, err, "a client has set the cluster's settings", "given", c.Form.Encode(), "version", changed.Version); err != nil {
		return err
	}
	return s.showSettings(c)
}

// settingsText returns the settings that a request names in its URL, in a form or in a JSON object.
func (c *call) settingsText() (map[string]string, error) {
	body, err := io.ReadAll(c.Body) // A form has been read already.
	if err != nil {
		return nil, blameBody(err)
	}
	if len(bytes.TrimSpace(body)) > 0 {
		if err := addJSON(c.Form, body); err != nil {
			return nil, failure.New(failure.BadData, `the body is neither a form nor a JSON object such as {"retention": "90d"}: %w`, err)
		}
	}
	text := map[string]string{}
	for name, values := range c.Form {
		if strings.HasPrefix(name, "{") {
			return nil, failure.New(failure.BadData, "the body is JSON: send it with Content-Type: application/json")
		}
		if slices.Min(values) != slices.Max(values) && name != retention.FilterFlag {
			return nil, failure.New(failure.BadData, "%q is given more than once, with different values", name)
		}
		text[name] = values[0]
	}
	if len(text) == 0 || c.MultipartForm != nil && len(c.MultipartForm.File) > 0 {
		return nil, failure.New(failure.BadData, "name the settings to change as parameters, such as retention=90d, or in a JSON object")
	}
	return text, nil
}

// addJSON adds the members of a JSON object to params. They may also be under "values", as in a reply.
func addJSON(params url.Values, body []byte) error {
	const longest = 16 << 10 // Decoding takes many times the length.
	if len(body) > longest {
		return fmt.Errorf("it is over %d KiB long", longest>>10)
	}
	var object struct {
		Values map[string]jsontext.Value `json:"values"`
		Others map[string]jsontext.Value `json:",inline"`
	}
	if err := json.Unmarshal(body, &object); err != nil {
		return err
	}
	for _, members := range []map[string]jsontext.Value{object.Values, object.Others} {
		for name, value := range members {
			var several []string
			if name == retention.FilterFlag && json.Unmarshal(value, &several) == nil && len(several) > 0 {
				params[name] = append(params[name], several...)
				continue
			}
			text, err := jsontext.AppendUnquote(nil, value)
			if err != nil { // It is no string. The setting's own parser judges it.
				text = value
			}
			params.Add(name, string(text))
		}
	}
	return nil
}

// parseLimits reads a change that names whose limits or retention it is of.
func parseLimits(text map[string]string) (change admin.SettingsChange, err error) {
	name, ofOne := text[OfTenant]
	all, ofAll := text[OfAllTenants]
	delete(text, OfTenant)
	delete(text, OfAllTenants)
	switch {
	case ofAll && (ofOne || all != "true"):
		return change, fmt.Errorf("give either %s=NAME or %s=true", OfTenant, OfAllTenants)
	case len(text) == 0:
		return change, fmt.Errorf("name the limits to change, such as %s=100000", settings.ActiveSeries)
	case ofOne:
		if change.Limits.Tenant, err = tenant.ParseName(name); err != nil {
			return change, err
		}
	}
	if _, given := text[retention.FilterFlag]; given {
		return change, fmt.Errorf("a filter applies to every tenant: name this one in its selector instead, as {%s=%q}", tenant.ShownLabel, name)
	}
	if change.Retentions, err = takeRetention(text, change.Limits.Tenant); err != nil {
		return change, err
	}
	change.Limits.Values, err = settings.ParseLimits(text)
	return change, err
}

// takeSwitch removes a parameter that is true or false. It returns nil if that is not given.
func takeSwitch(text map[string]string, name string) (*bool, error) {
	value, given := text[name]
	if !given {
		return nil, nil
	}
	delete(text, name)
	on, err := strconv.ParseBool(value)
	if err != nil {
		return nil, fmt.Errorf("%s is %q: use true or false", name, value)
	}
	return &on, nil
}

func parseChange(text map[string]string, filters []string) (change admin.SettingsChange, err error) {
	for name := range text {
		if name == OfTenant || name == OfAllTenants {
			return parseLimits(text)
		}
	}
	delete(text, retention.FilterFlag)
	if change.Retentions.Filters, err = parseFilters(filters); err != nil {
		return change, err
	}
	confirm, err := takeSwitch(text, ConfirmGap)
	if err != nil {
		return change, err
	}
	change.ConfirmGaps = confirm != nil && *confirm
	if change.AcceptPartial, err = takeSwitch(text, settings.AcceptPartial); err != nil {
		return change, err
	}
	if value, given := text[SingleTenant]; given {
		if change.Tenant, err = settings.ParseTenant(value); err != nil || change.Tenant == FirstTenant {
			return change, cmp.Or(err, errors.New("--single-tenant needs the tenant's new name"))
		}
	}
	delete(text, SingleTenant)
	change.Values, err = settings.ParseValues(text)
	return change, err
}
