// Package gate is the outermost layer of a node's HTTP server. It holds requests to a web config in
// Prometheus's format: TLS, passwords, headers and a limit on their rate.
//
// A request is a stranger's until its password has passed. A stranger gets one short reply, under short
// deadlines, and its connection is closed. No change to the file takes a protection from a running node.
package gate

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strings"
	"time"

	toolkit "github.com/prometheus/exporter-toolkit/web"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

const (
	// strangerRead is for the rest of a body. Closing a connection with that unread could destroy the reply.
	strangerRead  = time.Second
	strangerWrite = 5 * time.Second
	// bodyTimeout is the server's ReadTimeout, but counts from the end of the header.
	bodyTimeout = time.Minute
	// longestProbe bounds a probe's URL, and with that a redirect, which repeats it.
	longestProbe = 1 << 10
)

// A Gate follows one web config. It is safe for concurrent use.
type Gate struct {
	// SenderLimited is called for each write that is refused for the rate limit, and for each user that first
	// passes while writes wait for their passwords' checks. Set it before the first request.
	SenderLimited func()
	// UserOf, unless it is nil, returns the user that has a bearer token, or "". Every request then needs a token or a password. Likewise.
	UserOf func(token string) string

	file      configFile
	passwords *passwords
	limiter   *rate.Limiter
}

// Open reads a web config, which must not be empty. With no path, everybody passes.
func Open(path string, log *slog.Logger) (*Gate, error) {
	g := &Gate{SenderLimited: func() {}, file: configFile{path: path, log: log, config: new(toolkit.Config)}, passwords: newPasswords(), limiter: rate.NewLimiter(rate.Inf, 0)}
	g.passwords.keptSendersWaiting = func() { g.SenderLimited() }
	if err := g.file.load(); err != nil {
		return nil, err
	}
	if limit := g.file.config.RateLimiterConfig; limit.Interval != 0 {
		g.limiter = rate.NewLimiter(rate.Every(limit.Interval), limit.Burst)
	}
	return g, nil
}

// Knows reports whether a user has a password.
func (g *Gate) Knows(user string) bool {
	_, ok := g.file.current().Users[user]
	return ok
}

// ChecksClients reports whether a request needs a password, a token or a certificate to pass.
func (g *Gate) ChecksClients() bool {
	config := g.file.current()
	return len(config.Users) > 0 || g.UserOf != nil || config.TLSConfig.ClientAuth == "RequireAndVerifyClientCert"
}

// Guard puts the gate round the server's handler. probes answers the health probes that come without a
// password, since load balancers and kubelets have none. senders is told of those whose password is wrong.
func (g *Gate) Guard(server *http.Server, probes http.Handler, senders *turnaway.Log) {
	inner := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.serve(w, r, inner, probes, senders) })
	// The server answers some requests without its handler, and waits for their bodies too.
	server.DisableGeneralOptionsHandler = true
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateActive { // An error means that the connection is closed.
			_ = c.SetReadDeadline(time.Now().Add(strangerRead))
			_ = c.SetWriteDeadline(time.Now().Add(strangerWrite))
		}
	}
}

// Scheme returns that of the node's URLs.
func (g *Gate) Scheme() string {
	if g.file.current().TLSConfig.IsEnabled() {
		return "https"
	}
	return "http"
}

// Listen returns l, with TLS if the file asks for that. Certificates are read for each connection.
func (g *Gate) Listen(l net.Listener) net.Listener {
	if !g.file.current().TLSConfig.IsEnabled() {
		return l
	}
	return tls.NewListener(l, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := toolkit.ConfigToTLSConfig(&g.file.current().TLSConfig)
		if err == nil {
			config.NextProtos = []string{"http/1.1"}
			config.SessionTicketsDisabled = true // A resumed session would not be held to client_allowed_sans as they are now.
		}
		return config, err
	}})
}

func (g *Gate) serve(w http.ResponseWriter, r *http.Request, inner, probes http.Handler, senders *turnaway.Log) {
	config := g.file.current()
	for name, value := range config.HTTPConfig.Header {
		w.Header().Set(name, value)
	}
	var err error
	if len(config.Users) > 0 || g.UserOf != nil {
		err = g.authenticate(r, config)
	}
	probe := len(r.RequestURI) <= longestProbe && (path.Base(r.URL.Path) == "healthy" || path.Base(r.URL.Path) == "ready")
	if err == nil && !probe && !g.limiter.Allow() { // only now, so that strangers cannot use it up
		err = errors.New("requests are over the rate_limit of the web config: try again")
		if turnaway.IsSender(r) {
			g.SenderLimited()
		}
	}
	if err == nil {
		setDeadlines(w, r, bodyTimeout, time.Time{})
		inner.ServeHTTP(w, r)
		return
	}
	setDeadlines(w, r, strangerRead, time.Now().Add(strangerWrite))
	w.Header().Set("Connection", "close")
	switch {
	case probe && r.Header.Get("Authorization") == "":
		probes.ServeHTTP(w, r)
	case errors.Is(err, errStranger):
		w.Header().Set("WWW-Authenticate", "Basic")
		if turnaway.IsSender(r) {
			senders.Refuse(w, r, turnaway.Credentials, err.Error())
		} else {
			http.Error(w, http.StatusText(http.StatusUnauthorized), http.StatusUnauthorized)
		}
	default: // On 401 or 429 Prometheus would drop its samples.
		turnaway.Reply(w, r, http.StatusServiceUnavailable, err.Error())
	}
}

// authenticate leaves the user of a request that passes in its basic auth, where the handlers look for it.
func (g *Gate) authenticate(r *http.Request, config *toolkit.Config) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if g.UserOf != nil && strings.EqualFold(scheme, "Bearer") {
		user := g.UserOf(strings.TrimSpace(token))
		if user == "" {
			return errStranger
		}
		r.SetBasicAuth(user, "")
		return nil
	}
	if len(config.Users) == 0 {
		return errStranger
	}
	return g.passwords.check(r, config.Users)
}

// setDeadlines ignores errors, which mean that the connection is closed.
func setDeadlines(w http.ResponseWriter, r *http.Request, body time.Duration, reply time.Time) {
	c := http.NewResponseController(w)
	if r.ContentLength != 0 { // the server lifts the deadline at the body's end
		_ = c.SetReadDeadline(time.Now().Add(body))
	}
	_ = c.SetWriteDeadline(reply)
}
