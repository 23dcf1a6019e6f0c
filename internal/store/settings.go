package store

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// knownSettings is what a store knows of its cluster's settings, from its own
// replicas and from query nodes. Its leaders put them in their log entries.
type knownSettings struct {
	flags  settings.Values
	logger *slog.Logger

	mu     sync.Mutex
	newest settings.Settings // zero until it has heard of any that are decided
}

// learn takes note of settings, unless newer ones are known.
func (k *knownSettings) learn(s settings.Settings) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s.Version <= k.newest.Version {
		return
	}
	k.newest = s
	k.logger.Info("the cluster's settings", "version", s.Version, "values", s.Values().Text())
	for _, message := range k.ignoredFlags(s) {
		k.logger.Warn(message + ": remove the flag, or change the setting with `fanout settings`")
	}
}

func (k *knownSettings) get() settings.Settings {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.newest
}

// forEntry returns the settings for a shard's next entry. In a new cluster they
// come from the flags, and the deciding shard's first entry makes them version 1.
func (k *knownSettings) forEntry(shard int) settings.Settings {
	s := k.get()
	if s.Version == 0 {
		if s = settings.Initial(k.flags); shard == settings.DecidingShard {
			s.Version = 1
		}
	}
	return s
}

// ignores reports whether the store was given a flag for a field, and s has another value.
func (k *knownSettings) ignores(f settings.Field, s settings.Settings) bool {
	value, given := k.flags[f.Name]
	return given && s.Version > 0 && value != f.Of(s)
}

// ignoredFlags describes each flag that disagrees with s.
func (k *knownSettings) ignoredFlags(s settings.Settings) (messages []string) {
	for _, f := range settings.Fields {
		if k.ignores(f, s) {
			messages = append(messages, fmt.Sprintf("--%s %s is ignored, since the cluster's setting is %s", f.Name, f.Format(k.flags[f.Name]), f.Format(f.Of(s))))
		}
	}
	return messages
}

func (n *Node) handleSettings(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	s := settings.Decode(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if s.Version == 0 {
		return nil, failure.New(failure.BadData, "the proposed settings have no version")
	}
	r, err := n.serving(settings.DecidingShard)
	if err != nil {
		return nil, err
	}
	if s, err = r.ProposeSettings(ctx, s); err != nil {
		return nil, err
	}
	var e wire.Encoder
	s.Encode(&e)
	return e.B, nil
}
