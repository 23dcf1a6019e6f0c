// Package settings defines what a cluster decides as a whole: how long samples
// are kept, how late they may come, and how many series it admits.
//
// Settings are replicated state, and no running cluster takes them from a node's
// flags. The log of shard 0 decides which settings get each version number.
// Query nodes spread word of a change, and the leader of every other shard then fetches
// it from shard 0, and adopts it through its own log. So a change is made once shard
// 0 has committed it, and it reaches all shards whatever becomes of its author. Only a
// running shard's word flows the other way (Succeeding), so no disk or query node can bring back settings that were given up.
package settings

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/base/version"
)

const (
	// DecidingShard is the shard whose log puts changes in order.
	DecidingShard = 0
	// MinLateWindow is the shortest late window. It equals the promised freshness, so a window is then
	// sealed as soon as it is sure to be complete.
	MinLateWindow = 30 * time.Second
	// DefaultExemplarMemory holds about 50,000 exemplars.
	DefaultExemplarMemory = 8 << 20
	// AcceptPartial names the flag, and the HTTP parameter, that sets PartialBefore.
	AcceptPartial = "accept-partial-history"
	// RetentionName is the name of the field that sets Retention. A tenant's goes by the same.
	RetentionName = "retention"
	// PlacementName is the name of the field that sets Placement.
	PlacementName = "placement"
	// HAHistoryName is the name of the field that sets HAHistory.
	HAHistoryName = "ha-history"
	// LocalRetentionName is the name of the field that sets LocalRetention.
	LocalRetentionName = "local-retention"
)

// These are the values of HAHistory.
const (
	Thin int64 = iota + 1 // sealed samples of HA standbys are dropped, where no merged read can tell
	KeepAll
)

// Settings are one version of a cluster's settings.
type Settings struct {
	// Version is 0 for settings that the deciding shard has not committed.
	Version uint64
	// Fork is zero until they change after a restore or a recovery. It needs cluster version 5.
	Fork Fork

	Retention, LateWindow time.Duration
	Retentions            Retentions // of tenants and selectors
	// notices tell of the retentions that have lately been shortened. They need cluster version 5.
	notices encodedNotices
	// LocalRetention is the age from which a day is kept only in the bucket; 0 for none. It needs cluster version 4.
	LocalRetention time.Duration

	// These count the active series of one shard.
	MaxSeries                           int64 // 0 is no limit
	MaxSeriesPerJob, MaxSeriesPerMetric int64 // 0 is a share of MaxSeries
	SeriesIdleAfter                     time.Duration

	// ExemplarMemory is the most bytes that one shard's exemplars take; 0 is DefaultExemplarMemory. It needs cluster version 4.
	ExemplarMemory int64

	// HAHistory says what is kept of HA standbys' samples; 0 is Thin. It needs cluster version 4.
	HAHistory int64

	// Placement says where new series go; 0 is placement.DefaultMode. It needs cluster version 4.
	Placement placement.Mode
	// HasRows says that keys may have rows, so a query node must know a key's before it writes. It is never cleared.
	// Until it is set, every series is placed by its plain hash.
	HasRows bool
	// BornWithRows says that HasRows has been set since the cluster's first write.
	BornWithRows bool

	// Tenant owns the series that are stored under no name. Without --tenants, requests may name no other. It is empty until one has.
	Tenant       string
	TenantLimits EncodedLimits

	// StoresRules says that a rule group has been loaded by the API. Until then, query nodes do not ask for any.
	StoresRules bool
	// HasTenants says that a node with --tenants has taken a write. The series under no name then belong to the Heir.
	HasTenants bool

	// ConfirmedThrough is a time in Unix milliseconds. An operator has confirmed
	// that the gaps in the shards' logs which had ended by then were real.
	ConfirmedThrough int64

	// PartialBefore is a time in Unix milliseconds. An operator has accepted that only
	// some shards have earlier samples: see feed.Unevenness. It needs cluster version 4.
	PartialBefore int64

	// Floors move on within one Version, and only the deciding shard moves them. They are empty before cluster version 3.
	Floors Floors

	// ClusterVersion is the one that the cluster was founded at, or that an upgrade has raised it to. It is 0 in settings from version 1.
	ClusterVersion version.Cluster
	// FoundedAt is the cluster version that it began with, or 0 if that was before version 4. A changed default applies only to the clusters founded since.
	FoundedAt version.Cluster
}

// A Field is one setting. Its name is that of its flag, and of its HTTP parameter.
type Field struct {
	Name, Help string
	Default    int64
	least      int64
	isDuration bool
	isSize     bool
	choices    []string // the name of each value, if it is one of a few. 0 then stands for Default
	in         func(*Settings) *int64
}

// Fields lists the settings that an operator can change.
var Fields = []Field{
	{
		Name: RetentionName, Help: "How long samples are kept.",
		Default: int64(30 * 24 * time.Hour), least: int64(MinLateWindow), isDuration: true,
		in: func(s *Settings) *int64 { return (*int64)(&s.Retention) },
	},
	{
		// The default is what a Prometheus that is cut off can buffer.
		Name: "late-window", Help: "How late remote write may bring a sample; older history is sealed.",
		Default: int64(2 * time.Hour), least: int64(MinLateWindow), isDuration: true,
		in: func(s *Settings) *int64 { return (*int64)(&s.LateWindow) },
	},
	{
		Name: "max-series", Help: "The most active series in one shard; 0 for no limit.",
		Default: 2_000_000,
		in:      func(s *Settings) *int64 { return &s.MaxSeries },
	},
	{
		Name: "max-series-per-job", Help: "The most active series of one job in one shard; 0 for a share of --max-series.",
		in: func(s *Settings) *int64 { return &s.MaxSeriesPerJob },
	},
	{
		Name: "max-series-per-metric", Help: "The most active series of one metric in one shard; 0 for a share of --max-series.",
		in: func(s *Settings) *int64 { return &s.MaxSeriesPerMetric },
	},
	{
		// The default is PromQL's lookback, after which a series leaves instant queries too.
		Name: "series-idle-after", Help: "A series stops being active after between one and two times this long without a write.",
		Default: int64(5 * time.Minute), least: int64(10 * time.Second), isDuration: true,
		in: func(s *Settings) *int64 { return (*int64)(&s.SeriesIdleAfter) },
	},
	{
		Name: "exemplar-memory", Help: "The most memory for the exemplars of one shard; 0 for 8MiB.",
		isSize: true,
		in:     func(s *Settings) *int64 { return &s.ExemplarMemory },
	},
	{
		Name: PlacementName, Help: "Where new series go: 'windows' keeps each job on a few stores, 'hash' spreads it over all, and 'auto' chooses by the cluster's size.",
		Default: int64(placement.DefaultMode), choices: placement.ModeNames,
		in: func(s *Settings) *int64 { return (*int64)(&s.Placement) },
	},
	{
		Name: HAHistoryName, Help: "What is kept of HA standbys' sealed samples: 'thin' drops those that the leader's stand for, and 'all' keeps them, in twice the disk.",
		Default: Thin, choices: []string{Thin: "thin", KeepAll: "all"},
		in: func(s *Settings) *int64 { return &s.HAHistory },
	},
	{
		Name: LocalRetentionName, Help: "Days that are older than this are kept only in the stores' bucket; 0 for none.",
		isDuration: true,
		in:         func(s *Settings) *int64 { return (*int64)(&s.LocalRetention) },
	},
}

// largestSize bounds what each checkpoint of a shard writes anew.
const largestSize = 256 << 20

// Parse reads a value of the field. A duration may be in Prometheus's form or in Go's.
func (f Field) Parse(text string) (int64, error) {
	if f.choices != nil {
		if i := slices.Index(f.choices, strings.TrimSpace(text)); i > 0 {
			return int64(i), nil
		}
		return 0, fmt.Errorf("%.200q is none of %s", text, strings.Join(f.choices[1:], ", "))
	}
	if f.isSize {
		size, err := typed.Size(text, f.least)
		if err == nil && size > largestSize {
			err = fmt.Errorf("%q is over %s", text, f.Format(largestSize))
		}
		return size, err
	}
	if !f.isDuration {
		return typed.CountBetween(text, f.least, math.MaxInt32)
	}
	d, err := typed.Duration(text, time.Duration(f.least))
	return int64(d.Truncate(time.Millisecond)), err
}

// Format is the inverse of Parse.
func (f Field) Format(value int64) string {
	if value > 0 && value < int64(len(f.choices)) {
		return f.choices[value]
	}
	if f.isDuration {
		return model.Duration(value).String()
	}
	if f.isSize && value != 0 && value%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", value>>20)
	}
	return strconv.FormatInt(value, 10)
}

// Of returns the field's value in s.
func (f Field) Of(s Settings) int64 {
	if f.choices != nil {
		return cmp.Or(*f.in(&s), f.Default)
	}
	return *f.in(&s)
}

// Mode returns the placement in force.
func (s Settings) Mode() placement.Mode {
	if s.ClusterVersion < version.V4 {
		return placement.Hash
	}
	return cmp.Or(s.Placement, placement.DefaultMode)
}

// Number returns the field's value in s for a metric: a duration is in seconds.
func (f Field) Number(s Settings) float64 {
	if f.isDuration {
		return time.Duration(f.Of(s)).Seconds()
	}
	return float64(f.Of(s))
}

// Values gives values to some of the fields, by name.
type Values map[string]int64

// ParseValues is the inverse of Values.Text.
func ParseValues(text map[string]string) (Values, error) {
	values := Values{}
	for _, name := range slices.Sorted(maps.Keys(text)) {
		i := slices.IndexFunc(Fields, func(f Field) bool { return f.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no setting named %q", name)
		}
		var err error
		if values[name], err = Fields[i].Parse(text[name]); err != nil {
			return nil, fmt.Errorf("--%s: %w", name, err)
		}
	}
	return values, nil
}

// Text returns the values as people write them.
func (v Values) Text() map[string]string {
	text := map[string]string{}
	for _, f := range Fields {
		if value, given := v[f.Name]; given {
			text[f.Name] = f.Format(value)
		}
	}
	return text
}

// Defaults returns the settings of a new cluster that was given no flags.
func Defaults() Settings {
	var s Settings
	for _, f := range Fields {
		if f.choices == nil {
			*f.in(&s) = f.Default
		}
	}
	return s
}

// Initial returns the settings that a store with these flags proposes for a
// cluster that has none yet. Such a cluster may have been seeded with history,
// so a flag can lengthen the default retention, but cannot shorten it.
func Initial(flags Values) Settings {
	s := Defaults().With(flags)
	s.Retention = max(s.Retention, s.LateWindow, Defaults().Retention)
	return s
}

// With returns s with some of its values replaced.
func (s Settings) With(values Values) Settings {
	for _, f := range Fields {
		if value, given := values[f.Name]; given {
			*f.in(&s) = value
		}
	}
	return s
}

// Values returns the value of every field.
func (s Settings) Values() Values {
	values := Values{}
	for _, f := range Fields {
		values[f.Name] = f.Of(s)
	}
	return values
}

// Validate checks each value, and that they fit together.
func (s Settings) Validate() error {
	for _, f := range Fields {
		if value := *f.in(&s); value < f.least || !f.isDuration && value > math.MaxInt32 || f.choices != nil && value >= int64(len(f.choices)) {
			return fmt.Errorf("--%s is out of range: %s", f.Name, f.Format(value))
		}
	}
	if s.Tenant != "" {
		if _, err := ParseTenant(s.Tenant); err != nil {
			return err
		}
	}
	if len(s.TenantLimits) > longestLimits {
		return errTooManyLimits
	}
	if s.Retention < s.LateWindow {
		return fmt.Errorf("--retention is %s, but must be at least --late-window, %s", model.Duration(s.Retention), model.Duration(s.LateWindow))
	}
	if _, err := s.notices.decode(); err != nil {
		return err
	}
	return s.Retentions.validate(s.LateWindow)
}
