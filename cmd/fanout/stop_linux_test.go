package main

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A stallingLog holds up the cache's writer at its first line, as a slow disk would at a file.
type stallingLog struct{ stalled, resume chan struct{} }

func (stallingLog) Enabled(context.Context, slog.Level) bool { return true }
func (l stallingLog) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (l stallingLog) WithGroup(string) slog.Handler          { return l }

func (l stallingLog) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "loaded the cache" {
		close(l.stalled)
		<-l.resume
	}
	return nil
}

func TestAQueryNodeKeepsItsFolderUntilTheCachesWriterHasEnded(t *testing.T) {
	log, stops := stallingLog{make(chan struct{}), make(chan struct{})}, make(chan func() error, 1)
	open := func(f *queryFlags, n *node, flags map[string]string) (*service, error) {
		n.log = slog.New(log)
		s, err := f.open(n, flags)
		if err == nil {
			s.close = sync.OnceValue(s.close)
			stops <- s.close
		}
		return s, err
	}
	onScaleWith(t, open, func(*scale) {
		<-log.stalled
		stopped := make(chan error, 1)
		go func() { stopped <- (<-stops)() }()
		time.Sleep(2 * time.Second) // All else stops within milliseconds.
		early := len(stopped) > 0
		close(log.resume)
		require.NoError(t, <-stopped)
		require.False(t, early, "the node stopped while its writer ran")
	})
}
