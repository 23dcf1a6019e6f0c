// Package sleep waits for a time to pass, but no longer than a context lasts.
package sleep

import (
	"context"
	"time"
)

// For waits for d, and reports whether ctx has outlasted the wait.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until is For with a time to wake at.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }
