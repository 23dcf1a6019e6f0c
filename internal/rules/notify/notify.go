// Package notify sends alerts to Alertmanagers.
//
// Each has a bounded queue for each tenant, so one that hangs holds up no other. A request that fails is
// counted, logged and tried again, and Problems tells of it until one succeeds.
package notify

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
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	httpconfig "github.com/prometheus/common/config"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

const (
	alertsPath = "/api/v2/alerts"
	// postTime and alertsInAPost are Prometheus's.
	postTime                    = 10 * time.Second
	alertsInAPost, bytesInAPost = 256, 1 << 20
	// mostPosts bounds the requests to one Alertmanager at once. Each is another tenant's.
	mostPosts = 16
	// retryPause is how long the alerts of a failed request wait.
	retryPause = time.Second
	// longestReason is how much of a refusal is quoted.
	longestReason = 300
	// overflowShowsFor is how long Problems tells of a queue that has dropped alerts.
	overflowShowsFor = 5 * time.Minute
)

// A notice is an alert on its way to Alertmanager.
type notice struct {
	alert   *sentAlert // all queues share it
	hash    uint64     // of its labels
	expires time.Time  // by then Alertmanager has ended the alert by itself
	stands  Stands
	retryAt time.Time // zero unless a request with it has failed
}

// Stands reports whether a firing, or an end, may still be sent.
type Stands func(isEnd bool) bool

// A sentAlert never changes.
type sentAlert struct {
	labels, annotations labels.Labels
	startsAt, endsAt    time.Time
	link, tenant        string
	resolved            bool
}

func (a *sentAlert) size() int64 { return int64(256 + a.labels.ByteSize() + a.annotations.ByteSize()) }

// sizeInAPost allows for JSON's escapes, and for the link, which a rule's alerts share only in the queue.
func (a *sentAlert) sizeInAPost() int64 {
	size := a.size() + int64(len(a.link))
	escapes := func(l labels.Label) {
		for _, c := range l.Name + l.Value {
			if c < ' ' || strings.ContainsRune("\"\\<>&\u2028\u2029\ufffd", c) {
				size += 5
			}
		}
	}
	a.labels.Range(escapes)
	a.annotations.Range(escapes)
	return size
}

func (n *notice) MarshalJSON() ([]byte, error) {
	a := n.alert
	const millis = "2006-01-02T15:04:05.000Z07:00"
	return json.Marshal(map[string]any{
		"labels": a.labels, "annotations": a.annotations, "startsAt": a.startsAt.Format(millis), "endsAt": a.endsAt.Format(millis), "generatorURL": a.link,
	})
}

// An outbox has the queues for one Alertmanager. In the library's, every repeat of an alert piles up while Alertmanager hangs. Here it
// replaces the one that is waiting. So the queue has little but the text that the groups keep, and have reserved.
type outbox struct {
	url                   *url.URL // without its user
	client                *http.Client
	external              map[string]string // labels; the same in all outboxes
	logger                *slog.Logger
	most                  int64 // bytes; see makeRoom
	sent, errors, dropped prometheus.Counter
	length                prometheus.Gauge

	turns chan struct{} // has an entry for each request

	mu         sync.Mutex
	lanes      map[string]*lane // by tenant, while it has alerts to send
	bytes      int64            // of all lanes
	loggedAt   time.Time        // the last failure that was logged
	failure    error            // of the last request, or of another tenant's that is still being tried
	failedAt   time.Time
	failedFor  string    // the tenant
	overflowAt time.Time // when alerts last left a queue unsent
}

// A lane is one tenant's queue, which one goroutine sends in order. Its outbox's mu guards it.
type lane struct {
	outbox  *outbox
	tenant  string
	queue   []*notice
	last    map[uint64]*notice // of each alert in the queue
	bytes   int64
	sweptAt time.Time
	posting bool // a request is under way
}

// A Notifier has an outbox for each Alertmanager.
type Notifier []*outbox

// Config is what New needs.
type Config struct {
	URLs           []string
	ExternalLabels map[string]string
	QueueBytes     int64 // for each Alertmanager
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// New returns a notifier for some Alertmanagers, which it does not contact yet.
func New(c Config) (all Notifier, _ error) {
	// The metrics have Prometheus's names.
	m, by := promauto.With(c.Registerer), []string{"alertmanager"}
	counter := func(name, help string) *prometheus.CounterVec {
		return m.NewCounterVec(prometheus.CounterOpts{Name: "prometheus_notifications_" + name, Help: help}, by)
	}
	sent, errors := counter("sent_total", "Alerts that were sent."), counter("errors_total", "Alerts whose request failed.")
	dropped := counter("dropped_total", "Alerts that were refused, that still failed when they were repeated, or that left the queue unsent.")
	length := m.NewGaugeVec(prometheus.GaugeOpts{Name: "prometheus_notifications_queue_length", Help: "Alerts that wait to be sent."}, by)
	for _, text := range c.URLs {
		u, err := typed.APIURL(text)
		if err != nil {
			return nil, fmt.Errorf("--alertmanager-url: %w", err)
		}
		settings := httpconfig.DefaultHTTPClientConfig
		if u.User != nil { // A key may be all of it, with no password.
			password, _ := u.User.Password()
			settings.BasicAuth = &httpconfig.BasicAuth{Username: u.User.Username(), Password: httpconfig.Secret(password)}
		}
		client, err := httpconfig.NewClientFromConfig(settings, "alertmanager")
		if err != nil {
			return nil, fmt.Errorf("--alertmanager-url: %w", err)
		}
		target := &url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path + alertsPath, RawPath: u.EscapedPath() + alertsPath}
		name := target.String()
		all = append(all, &outbox{
			url: target, client: client, external: c.ExternalLabels, logger: c.Logger.With("alertmanager", name), most: c.QueueBytes,
			turns: make(chan struct{}, mostPosts), lanes: map[string]*lane{},
			sent: sent.WithLabelValues(name), errors: errors.WithLabelValues(name), dropped: dropped.WithLabelValues(name), length: length.WithLabelValues(name),
		})
	}
	return all, nil
}

// Send queues a tenant's alerts for every Alertmanager. Those that are not sent within validity, nor repeated, are dropped.
//
// A tenant, unless it is "", is named in a header as Mimir's Alertmanager wants. It is also in a label, or any other would merge two tenants' alerts.
func (all Notifier) Send(owner string, alerts []*prom.Alert, link string, validity time.Duration, stands Stands) {
	if len(all) == 0 {
		return
	}
	notices, expires := make([]notice, len(alerts)), time.Now().Add(validity)
	for i, a := range alerts {
		own := all[0].labelsOf(a, owner)
		notices[i] = notice{&sentAlert{own, a.Annotations, a.FiredAt, cmp.Or(a.ResolvedAt, a.ValidUntil), link, owner, !a.ResolvedAt.IsZero()}, own.Hash(), expires, stands, time.Time{}}
	}
	for _, o := range all {
		o.add(owner, notices)
	}
}

// labelsOf returns an alert's labels as Alertmanager gets them.
func (o *outbox) labelsOf(a *prom.Alert, owner string) labels.Labels {
	b := labels.NewBuilder(a.Labels)
	for name, value := range o.external {
		b.Set(name, cmp.Or(a.Labels.Get(name), value))
	}
	if owner != "" {
		b.Set("original_"+tenant.ShownLabel, b.Get(tenant.ShownLabel)).Set(tenant.ShownLabel, owner)
	}
	return b.Labels()
}

// Flush waits until each alert has been tried once, but only for so long.
func (all Notifier) Flush(longest time.Duration) {
	for until := time.Now().Add(longest); slices.ContainsFunc(all, (*outbox).busy) && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
}

func (o *outbox) busy() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		if l.posting || slices.ContainsFunc(l.queue, func(n *notice) bool { return n.retryAt.IsZero() }) {
			return true
		}
	}
	return false
}

func (o *outbox) add(owner string, notices []notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.lanes[owner]
	if l == nil {
		l = &lane{outbox: o, tenant: owner, last: map[uint64]*notice{}}
		o.lanes[owner] = l
		go l.drain()
	}
	for _, n := range notices {
		waiting := l.last[n.hash]
		if waiting == nil || waiting.alert.resolved != n.alert.resolved || !labels.Equal(waiting.alert.labels, n.alert.labels) {
			l.push(new(n))
			continue
		}
		if !waiting.retryAt.IsZero() {
			o.dropped.Inc()
		}
		l.count(waiting, -1)
		*waiting = n
		l.count(waiting, 1)
	}
	o.makeRoom()
}

// makeRoom drops the oldest alerts of the tenants that have the most. Its caller holds mu, as do those of the next five.
func (o *outbox) makeRoom() {
	var dropped int
	for ; o.bytes > o.most; dropped++ {
		var largest *lane
		for _, l := range o.lanes {
			if largest == nil || l.bytes > largest.bytes {
				largest = l
			}
		}
		largest.pop()
	}
	o.noteDropped(dropped)
}

func (o *outbox) noteDropped(count int) {
	if count > 0 {
		o.dropped.Add(float64(count))
		o.overflowAt = time.Now()
		o.logger.Warn("alerts are dropped, since Alertmanager does not keep up", "count", count)
	}
}

// count notes that a notice has entered the queue or, with a sign of -1, has left it.
func (l *lane) count(n *notice, sign int64) {
	l.bytes += sign * n.alert.size()
	l.outbox.bytes += sign * n.alert.size()
	l.outbox.length.Add(float64(sign))
}

func (l *lane) push(n *notice) {
	l.queue, l.last[n.hash] = append(l.queue, n), n
	l.count(n, 1)
}

// pop removes the oldest.
func (l *lane) pop() *notice {
	n := l.queue[0]
	l.queue[0], l.queue = nil, l.queue[1:]
	l.forget(n)
	return n
}

func (l *lane) forget(n *notice) {
	if l.count(n, -1); l.last[n.hash] == n {
		delete(l.last, n.hash)
	}
}

// next returns the alerts for one request, or else how long to wait for them. If there is neither, the lane has ended.
func (l *lane) next() (batch []*notice, wait time.Duration) {
	o := l.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if now, before := time.Now(), len(l.queue); now.Sub(l.sweptAt) >= postTime {
		l.sweptAt, l.queue = now, slices.DeleteFunc(l.queue, func(n *notice) bool {
			expired := now.After(n.expires)
			if expired {
				l.forget(n)
			}
			return expired
		})
		o.noteDropped(before - len(l.queue))
	}
	for size := int64(0); len(l.queue) > 0 && len(batch) < alertsInAPost && size < bytesInAPost; {
		if wait = max(time.Until(l.queue[0].retryAt), 0); wait > 0 {
			break
		}
		if n := l.pop(); n.stands(n.alert.resolved) {
			batch, size = append(batch, n), size+n.alert.sizeInAPost()
		}
	}
	if l.posting = len(batch) > 0; !l.posting && wait == 0 {
		delete(o.lanes, l.tenant)
	}
	return batch, wait
}

// drain sends until the queue is empty.
func (l *lane) drain() {
	for o := l.outbox; ; {
		o.turns <- struct{}{} // This comes first, so that an alert is checked just before it is sent.
		batch, wait := l.next()
		if len(batch) > 0 {
			l.conclude(batch, o.post(batch))
		}
		<-o.turns
		switch {
		case len(batch) > 0:
		case wait > 0:
			time.Sleep(wait)
		default:
			return
		}
	}
}

// A refusal is an error that the same request would get again.
type refusal struct{ error }

// conclude counts a request. If it may succeed later, its alerts go to the back of the queue, unless later news of them is waiting there.
func (l *lane) conclude(batch []*notice, err error) {
	o := l.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	l.posting = false
	if err != nil || o.failedFor == l.tenant || o.lanes[o.failedFor] == nil {
		o.failure, o.failedAt, o.failedFor = err, time.Now(), l.tenant
	}
	if err == nil {
		o.sent.Add(float64(len(batch)))
		return
	}
	o.errors.Add(float64(len(batch)))
	if time.Since(o.loggedAt) >= postTime {
		o.loggedAt = time.Now()
		o.logger.Error("alerts could not be sent", "count", len(batch), "err", err)
	}
	_, refused := err.(refusal)
	again := slices.DeleteFunc(batch, func(n *notice) bool { return refused || l.last[n.hash] != nil })
	o.dropped.Add(float64(len(batch) - len(again)))
	for _, n := range again {
		n.retryAt = o.failedAt.Add(retryPause)
		l.push(n)
	}
}

func (o *outbox) post(batch []*notice) error {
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
	if owner := batch[0].alert.tenant; owner != "" {
		request.Header.Set(tenant.Header, owner)
	}
	response, err := o.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, longestReason)) // The status is enough without it.
	_, _ = io.Copy(io.Discard, response.Body)                             // so that the connection is used again
	switch last := response.Request; {
	case last != nil && last.Method != http.MethodPost: // A login page answers 200, and so does Alertmanager's own list of alerts.
		return refusal{fmt.Errorf("the request was redirected to %s, which drops its alerts", (&url.URL{Scheme: last.URL.Scheme, Host: last.URL.Host, Path: last.URL.Path}).String())}
	case response.StatusCode/100 != 2:
		err = fmt.Errorf("the reply is %s: %q", response.Status, bytes.TrimSpace(reason))
		if code := response.StatusCode; code < http.StatusInternalServerError && code != http.StatusTooManyRequests && code != http.StatusRequestTimeout {
			return refusal{err}
		}
	}
	return err
}

// URLs returns where alerts are sent.
func (all Notifier) URLs() (urls []*url.URL) {
	for _, o := range all {
		urls = append(urls, o.url)
	}
	return urls
}

// Problems has a sentence for each Alertmanager that alerts do not reach.
func (all Notifier) Problems() (problems []string) {
	for _, o := range all {
		o.mu.Lock()
		if o.failure != nil {
			problems = append(problems, fmt.Sprintf("alerts do not reach Alertmanager at %s. The last try was %s ago: %v", o.url, time.Since(o.failedAt).Round(time.Second), o.failure))
		} else if time.Since(o.overflowAt) < overflowShowsFor {
			problems = append(problems, fmt.Sprintf("alerts are dropped, since Alertmanager at %s does not keep up", o.url))
		}
		o.mu.Unlock()
	}
	return problems
}
