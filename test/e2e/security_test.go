package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/pem"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/test/harness"
)

// An authority is a CA and one certificate from it for 127.0.0.1, as files.
type authority struct {
	ca, cert, key string
	pool          *x509.CertPool
}

func newAuthority(t *testing.T) authority {
	save := func(kind string, der []byte, err error) string {
		require.NoError(t, err)
		return file(t, "%s", pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	caPublic, caKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	public, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	expiry := time.Now().Add(time.Hour)
	root := &x509.Certificate{Subject: pkix.Name{CommonName: "ca"}, NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	leaf := &x509.Certificate{Subject: pkix.Name{CommonName: "node"}, NotAfter: expiry, IPAddresses: []net.IP{{127, 0, 0, 1}}}

	a := authority{pool: x509.NewCertPool()}
	der, err := x509.CreateCertificate(rand.Reader, root, root, caPublic, caKey)
	a.ca = save("CERTIFICATE", der, err)
	a.pool.AppendCertsFromPEM(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	der, err = x509.CreateCertificate(rand.Reader, leaf, root, public, caKey)
	a.cert = save("CERTIFICATE", der, err)
	der, err = x509.MarshalPKCS8PrivateKey(key)
	a.key = save("PRIVATE KEY", der, err)
	return a
}

// machines lays out a cluster as docs/operating.md does, with no `fanout up`.
func machines(t *testing.T) (*topology.Topology, string) {
	path := file(t, "%s", harness.MustRun(t, fanout("topology", "--store", "a", "--store", "b", "--store", "c:80", "--query", "d", "--query", "e", "--shards", "5")...))
	layout, err := topology.Load(path)
	require.NoError(t, err)
	require.Len(t, layout.Shards, 5)
	require.Equal(t, topology.Node{Name: "store-2", Role: topology.Store, Zone: "c", HTTP: "c:80", RPC: "c:180"}, layout.Nodes[2])
	for i := range layout.Nodes {
		layout.Nodes[i].HTTP, layout.Nodes[i].RPC = harness.FreeAddress(t), harness.FreeAddress(t)
	}
	require.NoError(t, layout.Save(path))
	return layout, path
}

func TestStrangersCanReadAndWriteNothing(t *testing.T) {
	t.Parallel()
	layout, path := machines(t)
	ours, theirs := newAuthority(t), newAuthority(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	web := file(t, "tls_server_config: {cert_file: %s, key_file: %s}\nbasic_auth_users: {admin: %q}", ours.cert, ours.key, hash)
	certified := []string{"--rpc-tls-ca", ours.ca, "--rpc-tls-cert", ours.cert, "--rpc-tls-key", ours.key}
	identity := func(name string) []string {
		return []string{"--name", name, "--topology", path, "--data", filepath.Join(t.TempDir(), name)}
	}
	members := layout.Nodes[:4]
	for _, n := range members {
		id := identity(n.Name)
		if n.Role == topology.Store {
			harness.MustRun(t, append(fanout("init"), id...)...)
		}
		harness.Start(t, slices.Concat(fanout(string(n.Role), "--web.config.file", web), id, certified)...)
	}

	anonymous := func(addr string) harness.Client {
		c := harness.NewClient(t, "https://"+addr)
		c.HTTP.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: ours.pool}}
		return c
	}
	as := func(c harness.Client, login string) harness.Client {
		return c.With("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(login)))
	}
	now := time.Now()
	admin := as(anonymous(members[3].HTTP), "admin:secret")
	harness.Eventually(t, func() error { return admin.Write(harness.Sample(now, 1, "x", "by", "admin")).Err() })
	awaitValue(t, admin, "x", 1)
	login := file(t, "basic_auth: {username: admin, password: secret}\ntls_config: {ca_file: %s}", ours.ca)
	require.Contains(t, harness.MustRun(t, fanout("ask", "--url", admin.URL, "--http.config.file", login, "x")...), `x{by="admin"}`)

	// Even with credentials, what was not enabled is off.
	require.Equal(t, http.StatusForbidden, admin.Backfill(harness.Sample(now, 1, "x", "by", "backfill")).Code)
	require.Equal(t, http.StatusForbidden, admin.Do(http.MethodDelete, "/api/v1/queries/1", nil).Code)
	require.Equal(t, http.StatusNotFound, admin.Get("/debug/pprof/").Code)

	intrusion := harness.Sample(now, 1, "x", "by", "stranger")
	refused := func(c harness.Client, codes ...int) {
		t.Helper()
		for _, path := range []string{"/", "/metrics", "/-/ready", "/api/v1/query", "/api/v1/labels", "/api/v1/status/cluster"} {
			require.Contains(t, codes, c.Get(path, "query", "x").Code, c.URL+path)
		}
		require.Contains(t, codes, c.Write(intrusion).Code, c.URL)
	}
	for _, n := range members {
		refused(anonymous(n.HTTP), http.StatusUnauthorized)
		refused(as(anonymous(n.HTTP), "admin:guess"), http.StatusUnauthorized)
		refused(harness.NewClient(t, "http://"+n.HTTP), 0, http.StatusBadRequest)
		refused(anonymous(n.RPC), 0)
	}

	// Each impostor knows the topology, and takes a name from it. The last has
	// the certificate too, which shows that nothing else keeps the others out.
	impostor := func(flags ...string) harness.Client {
		addr := harness.FreeAddress(t)
		harness.Start(t, slices.Concat(fanout("query", "--listen", addr, "--rpc-listen", harness.FreeAddress(t)), identity("query-1"), flags)...)
		c := harness.NewClient(t, "http://"+addr)
		harness.Eventually(t, func() error { return c.Get("/api/v1/status/buildinfo").Err() })
		return c
	}
	plain, forged := impostor(), impostor("--rpc-tls-ca", ours.ca, "--rpc-tls-cert", theirs.cert, "--rpc-tls-key", theirs.key)
	awaitValue(t, impostor(certified...), "x", 1)
	writes := make(chan int)
	for _, c := range []harness.Client{plain, forged} {
		go func() { writes <- c.Write(intrusion).Code }()
		require.Equal(t, http.StatusServiceUnavailable, c.Query("x", now).Code)
	}
	require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, []int{<-writes, <-writes})
	require.Len(t, admin.Strong().Query("x", now).Vector(), 1)
}

func TestNodesOfOtherClustersAreRefused(t *testing.T) {
	t.Parallel()
	c := small(t)
	layout, err := topology.Load(filepath.Join(c.Dir, "topology.yaml"))
	require.NoError(t, err)
	layout.Cluster = "another"
	path, addr := file(t, ""), harness.FreeAddress(t)
	require.NoError(t, layout.Save(path))
	harness.Start(t, fanout("query", "--name", "query-0", "--topology", path, "--data", t.TempDir(), "--listen", addr, "--rpc-listen", harness.FreeAddress(t))...)
	stranger := harness.NewClient(t, "http://"+addr)
	harness.Eventually(t, func() error { return stranger.Get("/api/v1/status/buildinfo").Err() })

	now := time.Now()
	write := stranger.Write(harness.Sample(now, 1, "x"))
	require.Equal(t, http.StatusServiceUnavailable, write.Code)
	require.Contains(t, write.Body, "another")
	require.Equal(t, http.StatusServiceUnavailable, stranger.Query("x", now).Code)
	require.Empty(t, c.Strong().Query("x", now).Vector())
}
