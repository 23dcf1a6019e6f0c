package otlp

import (
	"log/slog"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

const (
	watchedSeries = 1 << 13
	// watchMillis is how long a series keeps its slot without a sample from the slot's sender.
	watchMillis = int64(10 * time.Minute / time.Millisecond)
)

// A senderWatch notices OTLP senders that write the same series, as the pods of a service
// without service.instance.id do. It feeds a metric and the log, and no decision.
//
// A sender is known by its resource attributes, and by the time since which it has counted. A restart
// replaces one sender by another for good, so only a sender that comes back after another is reported.
// Series take slots by their hash, so a node with many series watches a sample of them.
type senderWatch struct {
	slots    [watchedSeries]watchSlot
	noticed  prometheus.Counter
	logger   *slog.Logger
	throttle rate.Sometimes
}

type watchSlot struct {
	mu             sync.Mutex
	series, sender uint64
	at, otherAt    int64 // the latest sample times of that sender, and of any other
}

func newSenderWatch(logger *slog.Logger, registerer prometheus.Registerer) *senderWatch {
	return &senderWatch{logger: logger, throttle: rate.Sometimes{Interval: time.Minute}, noticed: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "fanout_ingest_otlp_interleaved_samples_total",
		Help: "OTLP samples that followed another sender's in the same series. Only some series are watched.",
	})}
}

// note takes in one sample.
func (w *senderWatch) note(series *decode.Series, sender uint64, at int64) {
	hash := uint64(series.Hash + decode.OwnerHash.With(series.Owner))
	if series.From != nil { // The hash leaves out the replica label.
		hash += xxhash.Sum64String(series.From.ID)
	}
	if !w.slots[hash%watchedSeries].cameBack(hash, sender, at) {
		return
	}
	w.noticed.Inc()
	w.throttle.Do(func() {
		w.logger.Warn("two senders seem to write the same series by OTLP, so its rates and counts are wrong: give each its own service.instance.id, "+
			"or name an attribute that tells them apart in --otlp.promote-resource-attributes", "series", series.String())
	})
}

func (s *watchSlot) cameBack(series, sender uint64, at int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case max(at-s.at, s.at-at) > watchMillis:
		s.series, s.sender, s.at, s.otherAt = series, sender, at, 0
	case series != s.series:
	case sender != s.sender:
		s.otherAt = at
	case at > s.at:
		between := s.at <= s.otherAt && s.otherAt <= at
		s.at = at
		return between
	}
	return false
}

// hashAttributes does not depend on their order.
func hashAttributes(attributes pcommon.Map) (sum uint64) {
	for key, value := range attributes.All() {
		sum += (xxhash.Sum64String(key) | 1) * xxhash.Sum64String(value.AsString())
	}
	return sum
}
