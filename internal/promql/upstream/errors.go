package upstream

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A promqlError is one that PromQL defines, as against a refusal or a fault of Fanout's.
type promqlError struct{ error }

func (e promqlError) Unwrap() error { return e.error }

// Errorf returns an error of PromQL's own, of the kind failure.Execution.
func Errorf(format string, args ...any) error {
	return promqlError{failure.New(failure.Execution, format, args...)}
}

// IsPromQLError reports whether err comes from Errorf, or from the engine.
func IsPromQLError(err error) bool {
	_, ok := errors.AsType[promqlError](err)
	return ok
}

// Recover, when deferred, turns a panic into an error as the engine does. Prometheus's
// libraries panic on some values that a query can make, and a query goes to every store.
func Recover(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		slog.Error("a query panicked", "err", cause, "stack", string(debug.Stack()))
		*err = failure.New(failure.Panicked, "unexpected error: %w", cause)
	default:
		*err = Errorf("%v", cause)
	}
}

// An ownError carries a failure of Fanout's, such as to read samples, through the engine.
type ownError struct{ error }

func engineError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if own, ok := errors.AsType[ownError](err); ok {
		return own.error
	}
	return Errorf("%w", err)
}
