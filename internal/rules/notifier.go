package rules

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	httpconfig "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"
)

const (
	// postTime and alertsInAPost are Prometheus's.
	postTime                    = 10 * time.Second
	alertsInAPost, bytesInAPost = 256, 1 << 20
	// flushTime ends before another node takes the groups over, so nothing older follows what that one tells.
	flushTime = deadAfter / 2
)

func parseURLs(texts []string) (urls []*url.URL, err error) {
	for _, text := range texts {
		u, err := url.Parse(text)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, fmt.Errorf("--alertmanager-url is %q: give one such as http://alertmanager:9093", text)
		}
		urls = append(urls, u)
	}
	return urls, nil
}

// A notice is an alert on its way to Alertmanager.
type notice struct {
	alert   *sentAlert // all queues share it
	hash    uint64     // of its labels
	expires time.Time  // by then Alertmanager has ended the alert by itself
}

// A sentAlert never changes.
type sentAlert struct {
	labels, annotations labels.Labels
	startsAt, endsAt    time.Time
	link                string
	resolved            bool
}

func (a *sentAlert) size() int64 { return int64(256 + a.labels.ByteSize() + a.annotations.ByteSize()) }

func (a *sentAlert) MarshalJSON() ([]byte, error) {
	const millis = "2006-01-02T15:04:05.000Z07:00"
	return json.Marshal(map[string]any{
		"labels": a.labels, "annotations": a.annotations, "startsAt": a.startsAt.Format(millis), "endsAt": a.endsAt.Format(millis), "generatorURL": a.link,
	})
}

// An outbox is the queue for one Alertmanager. In the library's, every repeat of an alert piles up while Alertmanager hangs. Here it
// replaces the one that is waiting. So the queue has little but the text that the groups keep, and have reserved.
type outbox struct {
	url                   *url.URL // without its user
	client                *http.Client
	logger                *slog.Logger
	most                  int64 // bytes, beyond which the oldest are dropped
	sent, errors, dropped prometheus.Counter
	length                prometheus.Gauge

	mu      sync.Mutex
	queue   []*notice
	last    map[uint64]*notice // of each alert in the queue
	bytes   int64
	sweptAt time.Time
	sending bool
}

// A notifier has an outbox for each Alertmanager.
type notifier []*outbox

func newNotifier(c Config) (all notifier, _ error) {
	urls, err := parseURLs(c.Alertmanagers)
	if err != nil {
		return nil, err
	}
	// The metrics have Prometheus's names.
	m, by := promauto.With(c.Registerer), []string{"alertmanager"}
	counter := func(name, help string) *prometheus.CounterVec {
		return m.NewCounterVec(prometheus.CounterOpts{Name: "prometheus_notifications_" + name, Help: help}, by)
	}
	sent, errors := counter("sent_total", "Alerts that were sent."), counter("errors_total", "Alerts whose request failed.")
	dropped := counter("dropped_total", "Alerts whose request failed, or that left the queue unsent.")
	length := m.NewGaugeVec(prometheus.GaugeOpts{Name: "prometheus_notifications_queue_length", Help: "Alerts that wait to be sent."}, by)
	for _, u := range urls {
		settings := httpconfig.DefaultHTTPClientConfig
		if password, ok := u.User.Password(); ok {
			settings.BasicAuth = &httpconfig.BasicAuth{Username: u.User.Username(), Password: httpconfig.Secret(password)}
		}
		client, err := httpconfig.NewClientFromConfig(settings, "alertmanager")
		if err != nil {
			return nil, fmt.Errorf("--alertmanager-url: %w", err)
		}
		target := &url.URL{Scheme: u.Scheme, Host: u.Host, Path: path.Join("/", u.Path, "api/v2/alerts")}
		name := target.String()
		all = append(all, &outbox{
			url: target, client: client, logger: c.Logger.With("alertmanager", name), most: c.Pool.Size() / keptShare, last: map[uint64]*notice{},
			sent: sent.WithLabelValues(name), errors: errors.WithLabelValues(name), dropped: dropped.WithLabelValues(name), length: length.WithLabelValues(name),
		})
	}
	return all, nil
}

// send queues alerts for every Alertmanager. Those that are not sent within validity, nor repeated, are dropped.
func (all notifier) send(alerts []*prom.Alert, link string, validity time.Duration) {
	notices, expires := make([]notice, len(alerts)), time.Now().Add(validity)
	for i, a := range alerts {
		notices[i] = notice{&sentAlert{a.Labels, a.Annotations, a.FiredAt, cmp.Or(a.ResolvedAt, a.ValidUntil), link, !a.ResolvedAt.IsZero()}, a.Labels.Hash(), expires}
	}
	for _, o := range all {
		o.add(notices)
	}
}

// flush waits until the queues are empty and the last requests answered, but only for flushTime.
func (all notifier) flush() {
	for until := time.Now().Add(flushTime); slices.ContainsFunc(all, (*outbox).busy) && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
}

func (o *outbox) busy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sending
}

func (o *outbox) add(notices []notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, n := range notices {
		waiting := o.last[n.hash]
		if waiting != nil && waiting.alert.resolved == n.alert.resolved && labels.Equal(waiting.alert.labels, n.alert.labels) {
			o.bytes -= waiting.alert.size()
		} else {
			waiting = new(notice)
			o.queue, o.last[n.hash] = append(o.queue, waiting), waiting
		}
		*waiting = n
		o.bytes += n.alert.size()
	}
	before := len(o.queue)
	for o.bytes > o.most {
		o.pop()
	}
	o.noteDropped(before)
	if !o.sending {
		o.sending = true
		go o.drain()
	}
}

// pop removes the oldest. Its caller holds mu, as do those of the next two.
func (o *outbox) pop() *notice {
	n := o.queue[0]
	o.queue[0], o.queue = nil, o.queue[1:]
	o.forget(n)
	return n
}

func (o *outbox) forget(n *notice) {
	if o.bytes -= n.alert.size(); o.last[n.hash] == n {
		delete(o.last, n.hash)
	}
}

func (o *outbox) noteDropped(before int) {
	if n := before - len(o.queue); n > 0 {
		o.dropped.Add(float64(n))
		o.logger.Warn("alerts are dropped, since Alertmanager does not keep up", "count", n)
	}
	o.length.Set(float64(len(o.queue)))
}

// next returns the alerts for one request. If there are none, the caller must stop.
func (o *outbox) next() (batch []*sentAlert) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now, before := time.Now(), len(o.queue); now.Sub(o.sweptAt) >= postTime {
		o.sweptAt, o.queue = now, slices.DeleteFunc(o.queue, func(n *notice) bool {
			expired := now.After(n.expires)
			if expired {
				o.forget(n)
			}
			return expired
		})
		o.noteDropped(before)
	}
	for size := int64(0); len(o.queue) > 0 && len(batch) < alertsInAPost && size < bytesInAPost; {
		a := o.pop().alert
		batch, size = append(batch, a), size+a.size()+int64(len(a.link)) // A rule's alerts share their link only in the queue.
	}
	if o.sending = len(batch) > 0; !o.sending {
		o.queue, o.last = nil, map[uint64]*notice{} // They never shrink.
	}
	o.length.Set(float64(len(o.queue)))
	return batch
}

// drain sends until the queue is empty. As in Prometheus no request is tried again, since the groups repeat their alerts.
func (o *outbox) drain() {
	for batch := o.next(); len(batch) > 0; batch = o.next() {
		if count, err := float64(len(batch)), o.post(batch); err == nil {
			o.sent.Add(count)
		} else {
			o.errors.Add(count)
			o.dropped.Add(count)
			o.logger.Error("alerts could not be sent", "count", len(batch), "err", err)
		}
	}
}

func (o *outbox) post(batch []*sentAlert) error {
	body, err := json.Marshal(batch)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), postTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, o.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := o.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection is used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the reply is %s", response.Status)
	}
	return nil
}

// ActiveAlertmanagers returns where this node sends alerts.
func (r *Ruler) ActiveAlertmanagers() (urls []*url.URL) {
	for _, o := range r.notifier {
		urls = append(urls, o.url)
	}
	return urls
}
