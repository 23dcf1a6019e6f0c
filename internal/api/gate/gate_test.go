package gate

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	toolkit "github.com/prometheus/exporter-toolkit/web"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

var hashOfSecret = sync.OnceValue(func() []byte {
	hash, _ := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	return hash
})

func withUser(name string) string {
	return fmt.Sprintf("basic_auth_users:\n  %s: %s\n", name, hashOfSecret())
}

type site struct {
	*Gate
	server *http.Server
}

func open(t *testing.T, config string) (site, error) {
	path := filepath.Join(t.TempDir(), "web.yml")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	g, err := Open(path, slog.New(slog.DiscardHandler))
	if err != nil {
		return site{}, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	s := site{g, &http.Server{Handler: mux}}
	g.Guard(s.server, http.NewServeMux(), turnaway.NewLog(slog.New(slog.DiscardHandler)))
	return s, nil
}

func mustOpen(t *testing.T, config string) site {
	s, err := open(t, config)
	require.NoError(t, err)
	return s
}

func (s site) rewrite(t *testing.T, config string) {
	require.NoError(t, os.WriteFile(s.file.path, []byte(config), 0o600))
}

func (s site) ask(host, user, password string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil)
	r.RemoteAddr = host + ":1"
	r.SetBasicAuth(user, password)
	s.server.Handler.ServeHTTP(w, r)
	return w
}

func TestAFileThatIsBeingRewrittenOpensNothing(t *testing.T) {
	whole := "http_server_config:\n  headers: {X-Frame-Options: deny}\n" + withUser("admin")
	s := mustOpen(t, whole)
	for end := range len(whole) {
		s.rewrite(t, whole[:end])
		require.Equal(t, http.StatusUnauthorized, s.ask("a", "admin", "guess").Code, whole[:end])
		require.Equal(t, http.StatusOK, s.ask("a", "admin", "secret").Code, whole[:end])
	}
	require.NoError(t, os.Remove(s.file.path))
	require.Equal(t, http.StatusUnauthorized, s.ask("a", "admin", "guess").Code)
	require.Equal(t, "deny", s.ask("a", "admin", "secret").Header().Get("X-Frame-Options"))

	s.rewrite(t, withUser("successor"))
	require.Equal(t, http.StatusUnauthorized, s.ask("a", "admin", "secret").Code)
	require.Equal(t, http.StatusOK, s.ask("a", "successor", "secret").Code)

	for _, config := range []string{"", "# Passwords\n", "basic_au", "basic_auth_users:\n", "tls_server_config:\n"} {
		_, err := open(t, config)
		require.Error(t, err, config)
	}
}

func TestPasswordsInALaterDocumentAreNotIgnored(t *testing.T) {
	_, err := open(t, "http_server_config: {}\n---\n"+withUser("admin"))
	require.ErrorContains(t, err, "more than one YAML document")
	require.True(t, mustOpen(t, "---\n"+withUser("admin")+"\n---\n").Knows("admin"))
}

// Ansible's role for Prometheus writes {} for each section that is not in use.
func TestASectionMayBeEmptyOnPurpose(t *testing.T) {
	const unused = "tls_server_config: {}\nhttp_server_config: {}\nrate_limit: {}\n"
	s := mustOpen(t, unused+withUser("admin"))
	require.Equal(t, http.StatusOK, s.ask("a", "admin", "secret").Code)
	s.rewrite(t, unused+"basic_auth_users: {}\n")
	require.Equal(t, http.StatusUnauthorized, s.ask("a", "admin", "guess").Code, "a running node keeps its users")
	require.Equal(t, http.StatusOK, mustOpen(t, unused+"basic_auth_users: {}\n").ask("a", "anybody", "").Code)
}

func TestClientCertificatesStayRequired(t *testing.T) {
	const whole = "tls_server_config:\n  cert_file: a\n  key_file: b\n  client_auth_type: RequireAndVerifyClientCert\n  client_ca_file: c\n  client_allowed_sans: [d]\n"
	read := func(text string) *toolkit.Config {
		config, err := parse([]byte(text))
		require.NoError(t, err)
		return config
	}
	for _, line := range strings.SplitAfter(whole, "\n")[3:6] {
		less := read(strings.Replace(whole, line, "", 1))
		require.NotEmpty(t, lostProtection(read(whole), less), line)
		require.Empty(t, lostProtection(less, read(whole)), line)
	}
}

func TestAStrangerKeepsNoConnection(t *testing.T) {
	const promise = " HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n"
	for name, request := range map[string]string{
		"a body":             "POST /" + promise + "\r\n",
		"a probe's body":     "GET /-/ready" + promise + "\r\n",
		"options":            "OPTIONS *" + promise + "\r\n",
		"an odd expectation": "POST /" + promise + "Expect: more\r\n\r\n",
		"a redirect":         "GET //-/ready HTTP/1.1\r\nHost: h\r\n\r\n",
	} {
		for _, reads := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", reading: ", reads), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					s := mustOpen(t, withUser("admin"))
					var closed atomic.Bool
					hook := s.server.ConnState
					s.server.ConnState = func(c net.Conn, state http.ConnState) {
						hook(c, state)
						closed.Store(state == http.StateClosed)
					}
					conn := s.dial(t, request)
					if reads {
						go io.Copy(io.Discard, conn)
					}
					time.Sleep(strangerRead + strangerWrite + time.Second)
					require.True(t, closed.Load())
				})
			})
		}
	}
}

func (s site) dial(t *testing.T, request string) net.Conn {
	network := new(transporttest.Network)
	go s.server.Serve(s.Listen(network.Listen("node")))
	t.Cleanup(func() { s.server.Close() })
	conn, err := network.Dial(t.Context(), "node")
	require.NoError(t, err)
	_, err = io.WriteString(conn, request)
	require.NoError(t, err)
	return conn
}

func TestAUserMayTakeItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		login := base64.StdEncoding.EncodeToString([]byte("admin:secret"))
		conn := mustOpen(t, withUser("admin")).dial(t, "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nAuthorization: Basic "+login+"\r\n\r\n")
		time.Sleep(bodyTimeout / 2)
		_, err := io.WriteString(conn, "x")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.False(t, response.Close)
	})
}

func TestGuessesLockNobodyOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const check = 60 * time.Millisecond
		s := mustOpen(t, withUser("old")+fmt.Sprintf("  new: %s\nrate_limit: {interval: 1h, burst: 3}\n", hashOfSecret()))
		s.passwords.compare = func(_, password []byte) error {
			time.Sleep(check)
			if !bytes.Equal(password, []byte("secret")) {
				return bcrypt.ErrMismatchedHashAndPassword
			}
			return nil
		}
		elsewhere := "b"
		for s.passwords.laneOf(elsewhere) == s.passwords.laneOf("a") {
			elsewhere += "b"
		}
		require.Equal(t, http.StatusOK, s.ask("a", "old", "secret").Code)
		require.Equal(t, http.StatusUnauthorized, s.ask("a", "nobody", "secret").Code)
		var guesses sync.WaitGroup
		for i := range 500 {
			time.Sleep(check / 3)
			guesses.Go(func() {
				began := time.Now()
				assert.Contains(t, []int{http.StatusUnauthorized, http.StatusServiceUnavailable}, s.ask("a", "old", fmt.Sprint(i)).Code)
				assert.LessOrEqual(t, time.Since(began), checkPatience+check)
			})
		}
		began := time.Now()
		require.Equal(t, http.StatusOK, s.ask("a", "old", "secret").Code)
		require.Zero(t, time.Since(began))
		require.Equal(t, http.StatusOK, s.ask(elsewhere, "new", "secret").Code)
		require.LessOrEqual(t, time.Since(began), 2*check)
		guesses.Wait()
		require.Equal(t, http.StatusServiceUnavailable, s.ask("a", "old", "secret").Code, "over the rate_limit")
	})
}

// The check of a client's name is not repeated in a session that is resumed.
func TestAClientThatIsNoLongerAllowedCannotResumeItsSession(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"leaver"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	allowing := func(name string) string {
		return fmt.Sprintf("tls_server_config: {cert: %q, client_ca: %[1]q, key: %q, client_auth_type: RequireAndVerifyClientCert, client_allowed_sans: [%s]}",
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), name)
	}
	s := mustOpen(t, allowing("leaver"))
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener = s.server, s.Listen(server.Listener)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelWarn)
	server.Start()
	defer server.Close()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
		InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1), Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
	}}}
	get := func() error {
		response, err := client.Get("https://" + server.Listener.Addr().String())
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, get())
	s.rewrite(t, allowing("another"))
	require.Error(t, get())
}

func TestTheSealHearsOfSendersThatWaitForTheirPasswords(t *testing.T) {
	for password, reported := range map[string]bool{"secret": true, "guess": false} {
		bubble.Test(t, func(t *testing.T) {
			s, limited := mustOpen(t, withUser("a")), new(atomic.Bool)
			s.SenderLimited = func() { limited.Store(true) }
			s.passwords.compare = func(_, password []byte) error {
				if time.Sleep(checkPatience * 2 / 3); !bytes.HasPrefix(password, []byte("secret")) {
					return bcrypt.ErrMismatchedHashAndPassword
				}
				return nil
			}
			write := func(i int) {
				r := httptest.NewRequest("POST", "/api/v1/write", nil)
				r.SetBasicAuth("a", fmt.Sprint(password, i))
				s.server.Handler.ServeHTTP(httptest.NewRecorder(), r)
			}
			write(0)
			require.False(t, limited.Load(), "nobody has waited")
			var senders sync.WaitGroup
			for i := range 5 {
				senders.Go(func() { write(1 + i) })
			}
			senders.Wait()
			require.Equal(t, reported, limited.Load(), password)
		})
	}
}

func TestOnlyAWriteOverTheRateLimitIsReported(t *testing.T) {
	s, limited := mustOpen(t, withUser("a")+"rate_limit: {interval: 1h, burst: 1}\n"), 0
	s.SenderLimited = func() { limited++ }
	for _, step := range []struct {
		path, password string
		limited        int
	}{{"write", "secret", 0}, {"query", "secret", 0}, {"backfill", "secret", 0}, {"write", "guess", 0}, {"write", "secret", 1}} {
		r := httptest.NewRequest("POST", "/api/v1/"+step.path, nil)
		r.SetBasicAuth("a", step.password)
		s.server.Handler.ServeHTTP(httptest.NewRecorder(), r)
		require.Equal(t, step.limited, limited, step)
	}
}
