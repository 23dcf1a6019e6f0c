package settings

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings/settingspb"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	// Grace is how long expired samples stay on disk, so that an operator can bring them back by raising retention.
	Grace = 24 * time.Hour
	// mostNotices bounds those that the settings keep. The log has all.
	mostNotices = 64
)

// A Notice tells of a shortening for as long as that can be taken back.
type Notice struct {
	retention.Shortening
	By string // who has asked for it
	At int64  // in Unix milliseconds
}

// Effect says what will go, and when.
func (n Notice) Effect() string {
	ago := func(d time.Duration) string { return time.UnixMilli(n.At).Add(-d).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("Any samples from %s to %s are hidden, and will be deleted unless it is raised again by %s", ago(n.From), ago(n.To), ago(-Grace))
}

func (n Notice) String() string {
	return fmt.Sprintf("The retention of %s was cut from %s to %s by %s. %s.", n.Of(), model.Duration(n.From), model.Duration(n.To), n.By, n.Effect())
}

// Notices returns those that the settings have, the oldest first. Some may have lapsed.
func (s Settings) Notices() []Notice { return must(s.notices.decode()) }

// noticesFor is Notices for another name of the heir.
func (s Settings) noticesFor(heir string) []Notice {
	notices := s.Notices()
	for i, n := range notices {
		if n.Tenant == s.Heir() {
			notices[i].Tenant = heir
		}
	}
	return notices
}

// Standing returns the latest of some notices that are within their grace, and that s has not taken back.
func (s Settings) Standing(notices []Notice, now time.Time) []Notice {
	if len(notices) == 0 {
		return nil
	}
	rules := s.Rules()
	notices = slices.DeleteFunc(slices.Clone(notices), func(n Notice) bool { return now.Sub(time.UnixMilli(n.At)) >= Grace || !n.HoldsIn(rules) })
	return notices[max(len(notices)-mostNotices, 0):]
}

// encodedNotices lets Settings be compared.
type encodedNotices string

func encodeNotices(notices []Notice) encodedNotices {
	var m settingspb.Notices
	for _, n := range notices {
		m.List = append(m.List, &settingspb.Notice{
			Tenant: []byte(n.Tenant), Selector: []byte(n.Selector), IsNew: n.IsNew, FromNanos: int64(n.From), ToNanos: int64(n.To), By: []byte(n.By), At: n.At,
		})
	}
	return encodedNotices(wire.Marshal(&m))
}

func (e encodedNotices) decode() (notices []Notice, _ error) {
	var m settingspb.Notices
	err := wire.Unmarshal([]byte(e), &m)
	for _, n := range m.List {
		s := retention.Shortening{Tenant: string(n.Tenant), Selector: string(n.Selector), IsNew: n.IsNew, From: time.Duration(n.FromNanos), To: time.Duration(n.ToNanos)}
		notices = append(notices, Notice{s, string(n.By), n.At})
	}
	return notices, err
}
