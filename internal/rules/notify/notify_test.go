package notify

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// A slowManager is an Alertmanager that may hang.
type slowManager struct {
	hangs atomic.Bool
	takes time.Duration
	mu    sync.Mutex
	heard []string // each alert's name and annotation
}

func (m *slowManager) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.hangs.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(m.takes)
	var alerts []struct{ Labels, Annotations map[string]string }
	err := json.NewDecoder(r.Body).Decode(&alerts)
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range alerts {
		m.heard = append(m.heard, a.Labels["name"]+" "+a.Annotations["text"])
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func (m *slowManager) all() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.heard
}

// withManagers runs a test with an Alertmanager that hangs, and one that does not.
func withManagers(t *testing.T, queueBytes int64, test func(t *testing.T, n Notifier, hanging, sound *slowManager)) {
	bubble.Test(t, func(t *testing.T) {
		n, err := New(Config{URLs: []string{"http://a", "http://b"}, QueueBytes: queueBytes, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		var hanging, sound slowManager
		hanging.hangs.Store(true)
		n[0].client.Transport, n[1].client.Transport = &hanging, &sound
		defer time.Sleep(2 * postTime)
		defer hanging.hangs.Store(false)
		test(t, n, &hanging, &sound)
	})
}

func always(bool) bool { return true }

func named(count int, prefix, text string) (alerts []*prom.Alert) {
	for i := range count {
		alerts = append(alerts, &prom.Alert{Labels: labels.FromStrings("name", fmt.Sprint(prefix, i)), Annotations: labels.FromStrings("text", text)})
	}
	return alerts
}

func (o *outbox) waiting() (alerts int, bytes int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.lanes {
		alerts += len(l.queue)
	}
	return alerts, o.bytes
}

func TestRepeatsDoNotPileUpWhileAlertmanagerHangs(t *testing.T) {
	withManagers(t, 1<<30, func(t *testing.T, n Notifier, hanging, sound *slowManager) {
		const count = 2000
		for minute := range 3 {
			time.Sleep(time.Minute + time.Second)
			n.Send("", named(count, "a", fmt.Sprint(minute)), "", time.Hour, always)
			waiting, _ := n[0].waiting()
			require.LessOrEqual(t, waiting, count)
		}
		time.Sleep(time.Second)
		require.Len(t, sound.all(), 3*count)

		// An end does not replace the beginning, nor overtake it.
		for i, resolved := range []time.Time{{}, time.Now(), time.Now(), {}} {
			a := named(1, "flaps", fmt.Sprint(i))
			a[0].ResolvedAt = resolved
			n.Send("", a, "", time.Hour, always)
		}
		hanging.hangs.Store(false)
		time.Sleep(postTime)
		heard := hanging.all()
		require.Equal(t, count+3, len(heard))
		require.Equal(t, []string{"flaps0 0", "flaps0 2", "flaps0 3"}, heard[len(heard)-3:])
		for _, one := range heard[:len(heard)-3] {
			require.True(t, strings.HasSuffix(one, " 2"), one)
		}
	})
}

func TestAlertsThatNobodyRepeatsLeaveTheQueue(t *testing.T) {
	withManagers(t, 1<<20, func(t *testing.T, n Notifier, _, _ *slowManager) {
		for round := range 3 {
			n[:1].Send("", named(2000, fmt.Sprint(round), ""), "", 2*postTime, always)
			_, bytes := n[0].waiting()
			require.LessOrEqual(t, bytes, int64(1<<20))
		}
		time.Sleep(4 * postTime)
		waiting, bytes := n[0].waiting()
		require.Zero(t, waiting)
		require.Zero(t, bytes)
	})
}

func TestANodeThatStopsFirstSendsWhatItHasQueued(t *testing.T) {
	withManagers(t, 1<<30, func(t *testing.T, n Notifier, _, sound *slowManager) {
		sound.takes = 100 * time.Millisecond
		for _, c := range []struct {
			Notifier
			within time.Duration
		}{{n[1:], time.Second}, {n, 5 * time.Second}} {
			heard, began := len(sound.all()), time.Now()
			c.Send("", named(1000, "a", ""), "", time.Hour, always)
			c.Flush(2500 * time.Millisecond)
			require.Equal(t, heard+1000, len(sound.all()))
			require.Less(t, time.Since(began), c.within)
		}
	})
}

func TestALongExpressionMakesNoLargeRequest(t *testing.T) {
	withManagers(t, 1<<30, func(t *testing.T, n Notifier, _, _ *slowManager) {
		n[0].lanes[""] = &lane{outbox: n[0], last: map[uint64]*notice{}} // so that the test takes the batch
		n[:1].Send("", named(alertsInAPost, "a", ""), strings.Repeat("x", 50_000), time.Hour, always)
		batch, _ := n[0].lanes[""].next()
		body, err := json.Marshal(batch)
		require.NoError(t, err)
		require.Less(t, len(body), 2*bytesInAPost)
	})
}

func TestAFailedDeliveryShowsUntilOneSucceeds(t *testing.T) {
	var status atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/login" {
			w.Header().Set("Location", "/login")
			http.Error(w, "the reason", int(status.Load()))
		}
	}))
	defer server.Close()
	n, err := New(Config{URLs: []string{strings.Replace(server.URL, "//", "//user:secret@", 1)}, QueueBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	problemsAfter := func(code int64) string {
		status.Store(code)
		n.Send("", named(1, "a", ""), "", time.Hour, always)
		n.Flush(time.Minute)
		return strings.Join(n.Problems(), "")
	}
	require.Contains(t, problemsAfter(http.StatusBadRequest), `400 Bad Request: "the reason"`)
	require.Contains(t, problemsAfter(http.StatusFound), "redirected to "+server.URL+"/login")
	require.Empty(t, problemsAfter(http.StatusOK))
	server.Close()
	require.Contains(t, problemsAfter(http.StatusOK), "do not reach Alertmanager at "+server.URL)
	require.NotContains(t, problemsAfter(http.StatusOK), "secret")
}

func TestAFailedAlertIsTriedAgainWhileItStands(t *testing.T) {
	withManagers(t, 1<<30, func(t *testing.T, n Notifier, hanging, _ *slowManager) {
		n.Send("", named(1, "true", "still"), "", time.Hour, always)
		n.Send("", named(1, "outdated", ""), "", time.Hour, func(bool) bool { return hanging.hangs.Load() })
		time.Sleep(postTime * 5 / 2)
		hanging.hangs.Store(false)
		time.Sleep(postTime + 2*retryPause)
		require.Equal(t, []string{"true0 still"}, hanging.all())
	})
}

// byTenant is an Alertmanager with a part for each tenant, as Mimir's has.
type byTenant map[string]*slowManager

func (all byTenant) RoundTrip(r *http.Request) (*http.Response, error) {
	return all[r.Header.Get(tenant.Header)].RoundTrip(r)
}

func TestATenantWhoseRequestsHangCostsOthersNoTimeOrRoom(t *testing.T) {
	withManagers(t, 1<<20, func(t *testing.T, n Notifier, hanging, sound *slowManager) {
		n, sound.takes = n[:1], 100*time.Millisecond
		n[0].client.Transport = byTenant{"hangs": hanging, "sound": sound}
		n.Send("hangs", named(1, "first", ""), "", postTime, always)
		n.Send("sound", named(1000, "a", ""), "", time.Hour, always)
		n.Send("hangs", named(8000, "storm", ""), "", postTime, always)
		time.Sleep(time.Second)
		require.Equal(t, 1000, len(sound.all()))

		time.Sleep(postTime)
		n.Send("sound", named(1, "b", ""), "", time.Hour, always)
		time.Sleep(time.Second)
		require.Contains(t, n.Problems()[0], "do not reach")
	})
}

func TestAlertmanagerGetsEveryPartOfItsURL(t *testing.T) {
	heard := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		user, password, ok := r.BasicAuth()
		heard <- fmt.Sprintf("%v %q %q %s", ok, user, password, r.RequestURI)
	}))
	defer server.Close()
	for given, want := range map[string]string{
		"HOST/":                          `false "" "" `,
		"key@HOST":                       `true "key" "" `,
		":key@HOST":                      `true "" "key" `,
		"a%40b:c%2F%3A,d@HOST":           `true "a@b" "c/:,d" `,
		"HOST/a%2Fb/c%20d":               `false "" "" /a%2Fb/c%20d`,
		"HOST/a%2F/":                     `false "" "" /a%2F`,
		"HOST/a//b":                      `false "" "" /a//b`,
		"HOST/a%2Fb/api/v2/alerts":       `false "" "" /a%2Fb`,
		"HOST/a%2Fapi%2Fv2/%C3%A4%3F%23": `false "" "" /a%2Fapi%2Fv2/%C3%A4%3F%23`,
	} {
		urls, err := typed.APIURLs("http://" + strings.Replace(given, "HOST", server.Listener.Addr().String(), 1))
		require.NoError(t, err)
		n, err := New(Config{URLs: urls, QueueBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		n.Send("", named(1, "a", "text"), "", time.Minute, always)
		require.Equal(t, want+"/api/v2/alerts", <-heard, given)
	}
}

func TestAPostIsBoundedAfterEscaping(t *testing.T) {
	for _, character := range []string{"a", "<", `"`, "\x01", "\xff"} {
		l := &lane{outbox: &outbox{length: prometheus.NewGauge(prometheus.GaugeOpts{})}, last: map[uint64]*notice{}, sweptAt: time.Now()}
		for _, a := range named(alertsInAPost, "a", strings.Repeat(character, 4000)) {
			l.push(&notice{alert: &sentAlert{labels: a.Labels, annotations: a.Annotations}, stands: always, expires: time.Now().Add(time.Hour)})
		}
		batch, _ := l.next()
		body, err := json.Marshal(batch)
		require.NoError(t, err)
		require.Less(t, len(body), bytesInAPost*9/8, "%q", character)
	}
}
