package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A source is the bucket as reads see it. Their errors go to tenants, and a bucket's own may name accounts and keys. So only the log gets those.
type source struct {
	place.Place
	logger *slog.Logger
	seldom rate.Sometimes
}

// Source returns what a cache may fetch from.
func Source(p place.Place, logger *slog.Logger) mapped.Source {
	return &source{p, logger, rate.Sometimes{Interval: 10 * time.Second}}
}

func (s *source) GetRange(ctx context.Context, key string, offset, size int64, w io.Writer) error {
	to := &notingWriter{to: w}
	switch err := s.Place.GetRange(ctx, key, offset, size, to); {
	case err == nil:
		return nil
	case to.err != nil:
		return to.err
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("its object %s is missing", key)
	case errors.Is(err, place.ErrCutShort):
		return fmt.Errorf("its object %s is damaged: %w", key, place.ErrCutShort)
	default:
		s.seldom.Do(func() { s.logger.Warn("a read of the bucket has failed", "bucket", s.String(), "err", err) })
		return fmt.Errorf("a request for its object %s has failed, and the store's log says why", key)
	}
}

// A notingWriter keeps the error of another, which is the cache's and not the bucket's.
type notingWriter struct {
	to  io.Writer
	err error
}

func (w *notingWriter) Write(b []byte) (n int, err error) {
	n, w.err = w.to.Write(b)
	return n, w.err
}
