package settings

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings/settingspb"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Proto returns the settings as a field for another message.
func (s Settings) Proto() *settingspb.Settings {
	return &settingspb.Settings{
		Version:              s.Version,
		ConfirmedThrough:     s.ConfirmedThrough,
		PartialBefore:        s.PartialBefore,
		ExemplarMemory:       s.ExemplarMemory,
		Placement:            int64(s.Placement),
		HaHistory:            s.HAHistory,
		HasRows:              s.HasRows,
		BornWithRows:         s.BornWithRows,
		RetentionNanos:       int64(s.Retention),
		LocalRetentionNanos:  int64(s.LocalRetention),
		LateWindowNanos:      int64(s.LateWindow),
		MaxSeries:            s.MaxSeries,
		MaxSeriesPerJob:      s.MaxSeriesPerJob,
		MaxSeriesPerMetric:   s.MaxSeriesPerMetric,
		SeriesIdleAfterNanos: int64(s.SeriesIdleAfter),
		ClusterVersion:       uint32(s.ClusterVersion),
		FoundedAt:            uint32(s.FoundedAt),
		Tenant:               []byte(s.Tenant),
		StoresRules:          s.StoresRules,
		Floors:               s.Floors.proto(),
		HasTenants:           s.HasTenants,
		TenantLimits:         []byte(s.TenantLimits),
		RetentionPolicy:      []byte(s.Retentions.policy),
		LongestInPolicyNanos: int64(s.Retentions.longest),
		Cuts:                 []byte(s.Retentions.Cuts),
		Notices:              []byte(s.notices),
		ForkHistory:          s.Fork.History,
		ForkAfter:            s.Fork.After,
		CutsAfter:            s.Retentions.cutsAfter,
	}
}

// FromProto is the inverse of Proto. It accepts valid settings, and the zero
// value, which a node sends while it has heard of none.
func FromProto(p *settingspb.Settings) (Settings, error) {
	s := Settings{
		Version:            p.GetVersion(),
		ConfirmedThrough:   p.GetConfirmedThrough(),
		PartialBefore:      p.GetPartialBefore(),
		ExemplarMemory:     p.GetExemplarMemory(),
		Placement:          placement.Mode(p.GetPlacement()),
		HAHistory:          p.GetHaHistory(),
		HasRows:            p.GetHasRows(),
		BornWithRows:       p.GetBornWithRows(),
		Retention:          time.Duration(p.GetRetentionNanos()),
		LocalRetention:     time.Duration(p.GetLocalRetentionNanos()),
		LateWindow:         time.Duration(p.GetLateWindowNanos()),
		MaxSeries:          p.GetMaxSeries(),
		MaxSeriesPerJob:    p.GetMaxSeriesPerJob(),
		MaxSeriesPerMetric: p.GetMaxSeriesPerMetric(),
		SeriesIdleAfter:    time.Duration(p.GetSeriesIdleAfterNanos()),
		ClusterVersion:     version.Cluster(p.GetClusterVersion()),
		FoundedAt:          version.Cluster(p.GetFoundedAt()),
		Tenant:             string(p.GetTenant()),
		StoresRules:        p.GetStoresRules(),
		Floors:             floorsOf(p.GetFloors()),
		HasTenants:         p.GetHasTenants(),
		TenantLimits:       EncodedLimits(p.GetTenantLimits()),
		notices:            encodedNotices(p.GetNotices()),
		Fork:               Fork{p.GetForkHistory(), p.GetForkAfter()},
		Retentions: Retentions{
			policy: retention.EncodedPolicy(p.GetRetentionPolicy()), longest: time.Duration(p.GetLongestInPolicyNanos()),
			Cuts: retention.EncodedHorizons(p.GetCuts()), cutsAfter: p.GetCutsAfter(),
		},
	}
	if s == (Settings{}) {
		return s, nil
	}
	return s, s.Validate()
}

// Encode writes the settings into a hand-coded message.
func (s Settings) Encode(e *wire.Encoder) { e.Message(s.Proto()) }

// Decode reads what Encode wrote.
func Decode(d *wire.Decoder) Settings {
	var p settingspb.Settings
	d.Message(&p)
	s, err := FromProto(&p)
	if err != nil {
		d.Fail(err)
	}
	return s
}
