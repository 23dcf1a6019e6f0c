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
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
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

// issue runs `fanout certs` for a topology, and returns the new folder.
func issue(t *testing.T, topology string) string {
	dir := filepath.Join(t.TempDir(), "certs")
	harness.MustRun(t, fanout("certs", "--topology", topology, "--out", dir)...)
	return dir
}

// forge returns credentials that trust the authority in dir, and come from another of the same name.
func forge(t *testing.T, topology, dir, node string) string {
	real, err := os.ReadFile(certs.AuthorityIn(dir))
	require.NoError(t, err)
	_, certificate := pem.Decode(real) // what follows the key
	forged, err := os.ReadFile(string(certs.FileIn(issue(t, topology), node)))
	require.NoError(t, err)
	return file(t, "%s%s", forged, certificate)
}

// machines lays out a cluster as docs/first-cluster.md does, with no `fanout up`.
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
	ours, issued := newAuthority(t), issue(t, path)
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	web := file(t, "tls_server_config: {cert_file: %s, key_file: %s}\nbasic_auth_users: {admin: %q}", ours.cert, ours.key, hash)
	certified := func(name string) []string { return []string{"--credentials", string(certs.FileIn(issued, name))} }
	identity := func(name string) []string {
		return []string{"--name", name, "--topology", path, "--data", filepath.Join(t.TempDir(), name)}
	}
	members := layout.Nodes[:4]
	for _, n := range members {
		id := identity(n.Name)
		if n.Role == topology.Store {
			harness.MustRun(t, append(fanout("init"), id...)...)
		}
		harness.Start(t, slices.Concat(fanout(string(n.Role), "--web.config.file", web), id, certified(n.Name))...)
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
		for _, path := range []string{"/", "/metrics", "/api/v1/query", "/api/v1/labels", "/api/v1/status/cluster"} {
			require.Contains(t, codes, c.Get(path, "query", "x").Code, c.URL+path)
		}
		require.Contains(t, codes, c.Write(intrusion).Code, c.URL)
	}
	for _, n := range members {
		refused(anonymous(n.HTTP), http.StatusUnauthorized)
		require.Regexp(t, `^Fanout is (Ready|not ready. Ask with a password to learn why).\n$`, anonymous(n.HTTP).Get("/-/ready").Body)
		refused(as(anonymous(n.HTTP), "admin:guess"), http.StatusUnauthorized)
		require.Equal(t, http.StatusUnauthorized, as(anonymous(n.HTTP), "admin:guess").Get("/-/ready").Code)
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
	plain, forged := impostor(), impostor("--credentials", forge(t, path, issued, "query-1"))
	awaitValue(t, impostor(certified("query-1")...), "x", 1)
	writes := make(chan int)
	for _, c := range []harness.Client{plain, forged} {
		go func() { writes <- c.Write(intrusion).Code }()
		require.Equal(t, http.StatusServiceUnavailable, c.Query("x", now).Code)
	}
	require.Equal(t, []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}, []int{<-writes, <-writes})
	require.Len(t, admin.Strong().Query("x", now).Vector(), 1)
}

// The steps of docs/first-cluster.md, with RPC on every interface.
func TestOffLoopbackANodeNeedsCredentials(t *testing.T) {
	t.Parallel()
	layout, path := machines(t)
	root := t.TempDir()
	identity := func(n topology.Node) []string {
		return []string{"--name", n.Name, "--topology", path, "--data", filepath.Join(root, n.Name)}
	}
	open := func(n topology.Node, flags ...string) []string {
		_, port, _ := net.SplitHostPort(n.RPC)
		return slices.Concat(fanout(string(n.Role), "--rpc-listen", ":"+port), identity(n), flags)
	}
	for _, n := range layout.Nodes[2:4] {
		out, err := harness.Run(t, open(n)...)
		require.Error(t, err)
		require.Contains(t, out, "fanout certs --topology "+path+" --out DIR")
		require.Contains(t, out, "--insecure")
		require.NoDirExists(t, filepath.Join(root, n.Name))
	}

	// The last query node joins later, and the first store's file is replaced while it runs.
	first, late := *layout, layout.Nodes[4]
	first.Nodes = layout.Nodes[:4]
	require.NoError(t, first.Save(path))
	dir := issue(t, path)
	credentials := func(name string) string { return string(certs.FileIn(dir, name)) }
	out, err := harness.Run(t, open(layout.Nodes[0], "--credentials", credentials("store-1"))...)
	require.Error(t, err)
	require.Contains(t, out, "is that of store-1")
	for _, n := range first.Nodes {
		if n.Role == topology.Store {
			harness.MustRun(t, append(fanout("init"), identity(n)...)...)
		}
		harness.Start(t, open(n, "--credentials", credentials(n.Name))...)
	}
	c := harness.NewClient(t, "http://"+layout.Nodes[3].HTTP)
	harness.Eventually(t, func() error { return c.Write(harness.Sample(time.Now(), 1, "x")).Err() })

	layout.Version++
	require.NoError(t, layout.Save(path))
	require.NoError(t, os.Remove(credentials("store-0")))
	require.Contains(t, harness.MustRun(t, fanout("certs", "--topology", path, "--out", dir)...), "Issued 2, and kept 3.")
	joined := harness.Start(t, open(late, "--credentials", credentials(late.Name))...)
	lateClient := harness.NewClient(t, "http://"+late.HTTP)
	awaitValue(t, lateClient, "x", 1)
	harness.Eventually(t, func() error {
		_, err := harness.Run(t, fanout("status", "--url", lateClient.URL)...)
		return err
	})

	// Real credentials of a query node reach what a query node needs, and no more.
	call := func(as transport.Identity, to, method string) error {
		as.Cluster, as.Credentials = layout.Cluster, certs.FileIn(dir, "query-0")
		peers := transport.NewPeers(as, layout)
		defer peers.Close()
		_, err := peers.Get(to).Call(t.Context(), method, []byte{0})
		return err
	}
	honest := transport.Identity{Role: topology.Query, Node: "query-0"}
	require.NoError(t, call(honest, "store-0", "leader"))
	require.ErrorContains(t, call(honest, "store-0", "snapshot"), "only from store nodes")
	for _, claim := range []transport.Identity{{Role: topology.Store, Node: "store-1"}, {Role: topology.Store, Node: "query-0"}, {Role: topology.Query, Node: "query-1"}} {
		require.ErrorContains(t, call(claim, "store-0", "leader"), "has shown the certificate of")
	}

	joined.Stop(harness.Patience)
	harness.Start(t, open(late, "--insecure")...)
	harness.Eventually(t, func() error { return lateClient.Get("/-/healthy").Err() })
}

func TestNodesOfOtherClustersAreRefused(t *testing.T) {
	skipAmid(t, "retired", newQueryNodeWaits)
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
