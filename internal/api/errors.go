package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

// statuses says how each kind of failure reaches a client.
var statuses = map[failure.Kind]struct {
	code      int
	errorType string
}{
	failure.Internal:    {http.StatusInternalServerError, "internal"},
	failure.BadData:     {http.StatusBadRequest, "bad_data"},
	failure.Execution:   {http.StatusUnprocessableEntity, "execution"},
	failure.Panicked:    {http.StatusUnprocessableEntity, "execution"},
	failure.Shed:        {http.StatusTooManyRequests, "unavailable"},
	failure.Busy:        {http.StatusTooManyRequests, "unavailable"},
	failure.Unavailable: {http.StatusServiceUnavailable, "unavailable"},
	failure.Declined:    {http.StatusServiceUnavailable, "unavailable"},
	failure.Timeout:     {http.StatusServiceUnavailable, "timeout"},
	failure.Canceled:    {499, "canceled"}, // nginx's code, which Prometheus uses too
}

func (s *server) fail(w http.ResponseWriter, r *http.Request, query string, err error) {
	if missing, ok := errors.AsType[notFound](err); ok {
		http.Error(w, missing.Error(), http.StatusNotFound)
		return
	}
	kind := failure.KindOf(err)
	switch kind {
	case failure.Busy, failure.Shed:
		w.Header().Set("Retry-After", "1")
	case failure.Internal:
		s.Logger.Error("a request failed", "path", r.URL.Path, "query", query, "err", err)
	}
	// A message may quote a whole parameter, and is held until the client has read it.
	const copies = 8 // in the error, and escaped for JSON
	message := err.Error()
	reply := s.spooler.Open(context.Background(), budget.Bulk)
	defer reply.Close()
	if len(message) > shortText && !reply.Hold(copies*len(message)) {
		message = abridge(message)
	}
	writeError(w, statuses[kind].code, statuses[kind].errorType, message)
}

// writeFailure is for an error whose message is short.
func writeFailure(w http.ResponseWriter, err error) {
	status := statuses[failure.KindOf(err)]
	writeError(w, status.code, status.errorType, err.Error())
}

func writeError(w http.ResponseWriter, code int, errorType, message string) {
	b, _ := json.Marshal(struct { // Strings always marshal.
		Status    string `json:"status"`
		ErrorType string `json:"errorType"`
		Error     string `json:"error"`
	}{"error", errorType, message})
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	_, _ = w.Write(b)
}

// Unavailable tells a client to come back later, and why.
func Unavailable(w http.ResponseWriter, r *http.Request, reason error) {
	if turnaway.IsSender(r) {
		turnaway.Reply(w, r, http.StatusServiceUnavailable, reason.Error())
		return
	}
	writeError(w, http.StatusServiceUnavailable, "unavailable", reason.Error())
}
