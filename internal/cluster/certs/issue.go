package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Certificates are valid for long, and from long ago, so that neither a
// forgotten renewal nor a wrong clock splits a cluster.
const authorityYears, nodeYears = 30, 10

var usages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// AuthorityIn returns the path of the authority's key and certificate, which no node needs.
func AuthorityIn(dir string) string { return filepath.Join(dir, "authority.pem") }

// FileIn returns the path of a node's credentials.
func FileIn(dir, node string) File { return File(filepath.Join(dir, "nodes", node+".pem")) }

// Issue gives each node of t that has no credentials in dir its own, and returns
// the new files. It makes the authority if dir is new, and never replaces a file.
func Issue(dir string, t *topology.Topology) (issued []File, err error) {
	for _, n := range t.Nodes {
		if filepath.Base(n.Name) != n.Name {
			return nil, fmt.Errorf("node %q needs a name that a file can have", n.Name)
		}
	}
	authority, err := openAuthority(dir, t.Cluster)
	if err != nil {
		return nil, err
	}
	for _, n := range t.Nodes {
		file, subject := FileIn(dir, n.Name), Subject{t.Cluster, n.Role, n.Name}
		if err := file.Check(subject); err == nil {
			continue
		} else if !errors.Is(err, fs.ErrNotExist) {
			return issued, fmt.Errorf("%s: %w; delete the file to have it issued again", file, err)
		}
		template := &x509.Certificate{
			Subject: subject.name(), NotAfter: time.Now().AddDate(nodeYears, 0, 0),
			KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: usages,
		}
		if err := create(string(file), template, &authority); err != nil {
			return issued, err
		}
		issued = append(issued, file)
	}
	return issued, nil
}

func openAuthority(dir, cluster string) (tls.Certificate, error) {
	path, nodes := AuthorityIn(dir), filepath.Join(dir, "nodes")
	if err := fsync.MkdirAll(nodes, 0o700); err != nil {
		return tls.Certificate{}, err
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if files, _ := os.ReadDir(nodes); len(files) > 0 {
			return tls.Certificate{}, fmt.Errorf("%s is missing, and the nodes in %s would not trust a new authority: put it back, or start over in an empty folder", path, nodes)
		}
		template := &x509.Certificate{
			Subject: Subject{cluster, "authority", "Fanout"}.name(), NotAfter: time.Now().AddDate(authorityYears, 0, 0),
			KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
		}
		if err := create(path, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := readPair(path)
	if err != nil {
		return authority, fmt.Errorf("%s: %w", path, err)
	}
	if owner := SubjectOf(authority.Leaf).Cluster; owner != cluster {
		return authority, fmt.Errorf("%s is the authority of cluster %q, not of %q: choose another folder", path, owner, cluster)
	}
	return authority, nil
}

// create writes a new key and its certificate, followed by the signer's. Without a signer, the key signs for itself.
func create(path string, template *x509.Certificate, signer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Unix(0, 0), true
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})
	for _, der := range append([][]byte{certificate}, signer.Certificate...) {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if err := renameio.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	return fsync.Path(filepath.Dir(path))
}

// readPair reads a key and its certificates from one file.
func readPair(path string) (tls.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(text, text)
}
