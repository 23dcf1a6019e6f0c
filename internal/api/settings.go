package api

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

// ConfirmGap is the parameter by which an operator confirms that shards were down for over a day.
const ConfirmGap = "confirm-gap"

// settingsTimeout outlasts an election, and then the spread of a change to every shard.
const settingsTimeout = 15 * time.Second

// Settings is the data of /api/v1/settings.
type Settings struct {
	Version uint64            `json:"version"`
	Values  map[string]string `json:"values"` // by the names of their flags
	// Behind names the stores with a replica that is not known to go by this version.
	Behind []string `json:"behind,omitempty"`
	// UnconfirmedGapSeconds is the longest downtime that any shard leaves out of its samples' age.
	UnconfirmedGapSeconds int64 `json:"unconfirmedGapSeconds,omitempty"`
}

func (s *server) settings() Settings {
	known := s.Query.Settings()
	if known.Version == 0 {
		return Settings{}
	}
	shown := Settings{Version: known.Version, Values: known.Values().Text()}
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
	return c.replyWith(shown)
}

func (s *server) changeSettings(c *call) error {
	var confirm bool
	text := map[string]string{}
	for name := range c.Form {
		if name != ConfirmGap {
			text[name] = c.Form.Get(name)
			continue
		}
		var err error
		confirm, err = strconv.ParseBool(c.Form.Get(name))
		c.check(name, err)
	}
	values, err := settings.ParseValues(text)
	if err != nil {
		c.reject("%w", err)
	}
	if c.err != nil {
		return c.err
	}
	ctx, cancel := context.WithTimeout(c.Context(), settingsTimeout)
	defer cancel()
	changed, err := s.Ingest.ChangeSettings(ctx, s.Query.Watcher, values, confirm)
	if err != nil {
		return err
	}
	s.Logger.Info("a client has set the cluster's settings", "client", c.RemoteAddr, "given", c.Form.Encode(), "version", changed.Version)
	return s.showSettings(c)
}
