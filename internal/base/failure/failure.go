// Package failure sorts errors by what the client should do about them.
//
// An error keeps its kind when it is wrapped or sent to another node. That
// keeps a refused query from passing as a lost replica, and the reverse.
package failure

import (
	"context"
	"errors"
	"fmt"
)

// A Kind's number is part of the wire format.
type Kind uint8

const (
	Internal    Kind = iota // a bug or a broken disk; another replica may do better
	BadData                 // the request is malformed
	Execution               // PromQL failed, or the query is over a budget
	Busy                    // the cluster has no room now; try again later
	Unavailable             // the node or shard cannot vouch for an answer
	Timeout                 // the request's time ran out
	Canceled                // nobody is waiting for the answer any more
	Shed                    // admission control has refused the work; no other node is asked to do it
	Panicked                // evaluation panicked; another replica may do better, or else the query is to blame
	Declined                // the node runs a build that may give another answer; a node with the caller's build will not decline
	Kinds                   // one more than the last
)

type kinded struct {
	error
	kind Kind
}

func (e kinded) Unwrap() error { return e.error }

// New formats an error as fmt.Errorf does, and gives it a kind.
func New(kind Kind, format string, args ...any) error {
	return kinded{fmt.Errorf(format, args...), kind}
}

// KindOf returns the outermost kind in err's chain.
func KindOf(err error) Kind {
	if e, ok := errors.AsType[kinded](err); ok {
		return e.kind
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return Timeout
	case errors.Is(err, context.Canceled):
		return Canceled
	}
	return Internal
}
