// Package turnaway answers a sender of samples whose configuration is wrong.
//
// Such a request is refused before its body is read, so no count of samples shows it. Here it is
// counted and logged. A sender drops its samples on a 4xx and keeps them on a 503, so the status
// is 503 unless HTTP or the sender's protocol prescribes another.
package turnaway

import (
	"log/slog"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// A Reason is the part of a sender's configuration that is wrong.
type Reason int

// These are the reasons.
const (
	Path Reason = iota
	Tenant
	Parameter
	Credentials
	Permission
	ContentType
	BatchSize
	reasonCount
)

var reasons = [reasonCount]struct {
	name   string
	status int
}{
	Path:        {"path", http.StatusServiceUnavailable},
	Tenant:      {"tenant", http.StatusServiceUnavailable},
	Parameter:   {"parameter", http.StatusServiceUnavailable},
	Credentials: {"credentials", http.StatusUnauthorized},
	Permission:  {"permission", http.StatusForbidden},
	ContentType: {"content_type", http.StatusUnsupportedMediaType}, // On this status vmagent falls back to Prometheus's format.
	BatchSize:   {"batch_size", http.StatusRequestEntityTooLarge},
}

const (
	protobufType, jsonType = "application/x-protobuf", "application/json"

	// logInterval is the least time between two lines of the log for one reason.
	logInterval = 10 * time.Second
)

// A Log counts and logs the senders that a node turns away. It is safe for concurrent use.
type Log struct {
	logger   *slog.Logger
	requests *prometheus.CounterVec
	throttle [reasonCount]rate.Sometimes
}

// NewLog returns a Log, whose Collector the caller registers.
func NewLog(logger *slog.Logger) *Log {
	l := &Log{logger: logger, requests: prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fanout_ingest_requests_turned_away_total",
		Help: "Requests with samples that were refused as a whole, because of their sender's configuration.",
	}, []string{"reason"})}
	for reason := range reasonCount {
		l.requests.WithLabelValues(reasons[reason].name)
		l.throttle[reason].Interval = logInterval
	}
	return l
}

// Collector returns the Log's metric.
func (l *Log) Collector() prometheus.Collector { return l.requests }

// Refuse answers a sender, and counts and logs it.
func (l *Log) Refuse(w http.ResponseWriter, r *http.Request, reason Reason, message string) {
	l.RefuseWith(w, r, reason, reasons[reason].status, message)
}

// RefuseWith is Refuse with another status than the reason's own.
func (l *Log) RefuseWith(w http.ResponseWriter, r *http.Request, reason Reason, httpStatus int, message string) {
	l.requests.WithLabelValues(reasons[reason].name).Inc()
	l.throttle[reason].Do(func() {
		short := func(text string) string { return text[:min(len(text), 500)] }
		l.logger.Warn("turned a sender away", "reason", reasons[reason].name, "status", httpStatus, "err", short(message),
			"client", r.RemoteAddr, "agent", short(r.UserAgent()), "path", short(r.URL.Path))
	})
	Reply(w, r, httpStatus, message)
}

// IsSender reports whether a request looks like remote write or OTLP, even if its path is wrong.
// Backfill is left out: its client is a command, which should fail at once. So are other signals, which have no samples to lose.
func IsSender(r *http.Request) bool {
	if r.Method != http.MethodPost && r.Method != http.MethodPut {
		return false
	}
	switch path.Base(r.URL.Path) {
	case "write", "push", "receive":
		return !strings.Contains(r.URL.Path, "/loki/api/")
	case "read", "backfill", "traces", "spans", "logs", "profiles":
		return false
	}
	if r.Header.Get("X-Prometheus-Remote-Read-Version") != "" {
		return false
	}
	return isOTLP(r) || mediaType(r) == protobufType || r.Header.Get("X-Prometheus-Remote-Write-Version") != ""
}

func isOTLP(r *http.Request) bool { return strings.HasSuffix(path.Clean(r.URL.Path), "/v1/metrics") }

func mediaType(r *http.Request) string {
	media, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return media
}

// Reply writes an error in the form that the client's protocol wants: for OTLP a Status in the
// request's encoding, and otherwise plain text.
func Reply(w http.ResponseWriter, r *http.Request, httpStatus int, message string) {
	if httpStatus == http.StatusServiceUnavailable && w.Header().Get("Retry-After") == "" {
		w.Header().Set("Retry-After", "1")
	}
	if !isOTLP(r) {
		http.Error(w, message, httpStatus)
		return
	}
	media, marshal := protobufType, proto.Marshal
	if mediaType(r) != protobufType {
		media, marshal = jsonType, protojson.Marshal
	}
	body, _ := marshal(&status.Status{Code: int32(codeOf(httpStatus)), Message: strings.ToValidUTF8(message, "")}) // Valid UTF-8 always marshals.
	w.Header().Set("Content-Type", media)
	w.WriteHeader(httpStatus)
	_, _ = w.Write(body)
}

func codeOf(httpStatus int) code.Code {
	switch httpStatus {
	case http.StatusUnauthorized:
		return code.Code_UNAUTHENTICATED
	case http.StatusForbidden:
		return code.Code_PERMISSION_DENIED
	case http.StatusServiceUnavailable:
		return code.Code_UNAVAILABLE
	}
	return code.Code_INVALID_ARGUMENT
}
