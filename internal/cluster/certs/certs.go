// Package certs makes and checks the credentials with which nodes prove to each
// other who they are.
//
// A certificate names a node's cluster, role and name, and not its address, so
// a node keeps its credentials when it moves to another machine. They are one
// PEM file: the node's key, its certificate, and then the certificates of the
// authorities that it trusts.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Subject is the node that a certificate was issued to.
type Subject struct {
	Cluster string        // the subject's organization (O)
	Role    topology.Role // its organizational unit (OU)
	Node    string        // its common name (CN)
}

// SubjectOf returns whom a certificate names.
func SubjectOf(c *x509.Certificate) Subject {
	name := c.Subject
	return Subject{strings.Join(name.Organization, ","), topology.Role(strings.Join(name.OrganizationalUnit, ",")), name.CommonName}
}

func (s Subject) name() pkix.Name {
	return pkix.Name{Organization: []string{s.Cluster}, OrganizationalUnit: []string{string(s.Role)}, CommonName: s.Node}
}

func (s Subject) String() string {
	return fmt.Sprintf("%s (a %s node of cluster %s)", s.Node, s.Role, s.Cluster)
}

// A File is the path of a node's credentials. It is read for each new
// connection, so replacing it needs no restart.
type File string

// Check fails unless the file holds valid credentials of that node.
func (f File) Check(self Subject) error {
	own, _, err := f.read()
	if err != nil {
		return err
	}
	return f.verify(own.Leaf, &self)
}

// Subject returns whom the credentials name.
func (f File) Subject() (Subject, error) {
	own, _, err := f.read()
	if err != nil {
		return Subject{}, err
	}
	return SubjectOf(own.Leaf), nil
}

// ServerConfig admits any client that a trusted authority has certified. The
// server learns which node it is from SubjectOf.
func (f File) ServerConfig() *tls.Config { return f.config(nil) }

// ClientConfig accepts only the given node as the server.
func (f File) ClientConfig(server Subject) *tls.Config { return f.config(&server) }

// ClusterConfig accepts any node of a cluster as the server.
func (f File) ClusterConfig(cluster string) *tls.Config {
	config := f.config(nil)
	config.VerifyConnection = func(s tls.ConnectionState) error {
		want := SubjectOf(s.PeerCertificates[0])
		want.Cluster = cluster
		return f.verify(s.PeerCertificates[0], &want)
	}
	return config
}

func (f File) config(peer *Subject) *tls.Config {
	own := func() (*tls.Certificate, error) {
		certificate, _, err := f.read()
		return certificate, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own() },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own() },

		// The standard checks want a host name and a fixed list of authorities.
		// VerifyConnection takes their place, at both ends.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection:   func(s tls.ConnectionState) error { return f.verify(s.PeerCertificates[0], peer) },
	}
}

// verify checks that a trusted authority has signed c, for the wanted node if there is one.
func (f File) verify(c *x509.Certificate, want *Subject) error {
	_, authorities, err := f.read()
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority)
	}
	if _, err := c.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: usages}); err != nil {
		return fmt.Errorf("the certificate of %s is not valid: %w", SubjectOf(c), err)
	}
	if got := SubjectOf(c); want != nil && got != *want {
		return fmt.Errorf("the certificate is that of %s, not of %s", got, want)
	}
	return nil
}

func (f File) read() (own *tls.Certificate, authorities []*x509.Certificate, err error) {
	pair, err := readPair(string(f))
	if err != nil {
		return nil, nil, err
	}
	if len(pair.Certificate) < 2 {
		return nil, nil, errors.New("the authority's certificate must follow the node's own")
	}
	for _, der := range pair.Certificate[1:] {
		authority, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, nil, err
		}
		authorities = append(authorities, authority)
	}
	pair.Certificate = pair.Certificate[:1]
	return &pair, authorities, nil
}
