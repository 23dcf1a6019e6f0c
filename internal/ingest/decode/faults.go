package decode

import (
	"errors"
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A sender drops what is refused for good. So only the two errors of this file say that a message is unusable, and only code that
// has seen the proof makes them. After any other error the same message may yet be taken.

// ErrTooLarge is the error of a request that this node could never take.
var ErrTooLarge = failure.New(failure.Execution, "the request is too large: send fewer samples at a time (max_samples_per_send in Prometheus)")

type malformed struct{ error }

// Malformed returns the error of a body that has arrived, and that no node could read.
func Malformed(format string, args ...any) error { return malformed{fmt.Errorf(format, args...)} }

// IsMalformed reports whether an error comes from Malformed.
func IsMalformed(err error) bool {
	_, is := errors.AsType[malformed](err)
	return is
}

// Reserve takes n bytes from a request's account. It returns ErrTooLarge if they would pass the account's own limit, and so
// would not be there even if the node had no other request.
func Reserve(account *budget.Account, n int64) error {
	err := account.Reserve(n)
	if err != nil && failure.KindOf(err) == failure.Execution {
		return ErrTooLarge
	}
	return err
}
