package client

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Retry makes a request again for as long as patience lasts, unless it would fail in the same way, or fails with one of final.
func Retry(ctx context.Context, log *slog.Logger, patience time.Duration, request func() error, final ...error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = 100*time.Millisecond, 10*time.Second
	_, err := backoff.Retry(ctx, func() (any, error) {
		err := request()
		status, answered := errors.AsType[*StatusError](err)
		refused := answered && status.Code/100 == 4 && status.Code != http.StatusTooManyRequests
		if refused || errors.Is(err, ErrNotAQueryNode) || slices.ContainsFunc(final, func(e error) bool { return errors.Is(err, e) }) {
			return nil, backoff.Permanent(err)
		}
		return nil, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(patience),
		backoff.WithNotify(func(err error, _ time.Duration) { log.Warn("trying again", "reason", err) }))
	return err
}
