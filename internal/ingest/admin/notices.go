package admin

import (
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// announce logs a shortening that the next settings have. Before cluster version 5 those cannot keep its notice, so the client does.
func (c *Client) announce(n settings.Notice, client string, next settings.Settings, now time.Time) {
	c.logger.Warn("shortening a retention", "of", n.Of(), "from", model.Duration(n.From), "to", model.Duration(n.To), "by", n.By, "client", client, "effect", n.Effect())
	if next.ClusterVersion < version.V5 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.notices = next.Standing(append(c.notices, n), now)
	}
}

// Shortenings returns those that can still be taken back.
func (c *Client) Shortenings(w *feed.Watcher) []settings.Notice {
	s := w.Settings()
	if s.Version == 0 {
		return nil
	}
	now, _ := w.Clocks()
	c.mu.Lock()
	defer c.mu.Unlock()
	return s.Standing(append(s.Notices(), c.notices...), now)
}
