package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
)

// tlsFlags secure the traffic between nodes.
type tlsFlags struct {
	ca, cert, key string
}

func (f *tlsFlags) add(cmd flagger) {
	cmd.Flag("rpc-tls-ca", "The cluster's own certificate authority. Only nodes that it has certified are spoken to.").PlaceHolder("FILE").StringVar(&f.ca)
	cmd.Flag("rpc-tls-cert", "This node's certificate, for the host of its RPC address, as both client and server.").PlaceHolder("FILE").StringVar(&f.cert)
	cmd.Flag("rpc-tls-key", "The key of that certificate.").PlaceHolder("FILE").StringVar(&f.key)
}

// config is nil if no flag is set.
func (f *tlsFlags) config() (*tls.Config, error) {
	if *f == (tlsFlags{}) {
		return nil, nil
	}
	if f.ca == "" || f.cert == "" || f.key == "" {
		return nil, errors.New("give all of --rpc-tls-ca, --rpc-tls-cert and --rpc-tls-key, or none")
	}
	pem, err := os.ReadFile(f.ca)
	if err != nil {
		return nil, fmt.Errorf("--rpc-tls-ca: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("--rpc-tls-ca: %s holds no certificate in PEM format", f.ca)
	}
	if _, err := f.certificate(); err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    authority,
		ClientCAs:  authority,
		ClientAuth: tls.RequireAndVerifyClientCert,
		// Links live long, so reading the files for each is cheap, and renewing them needs no restart.
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return f.certificate() },
	}, nil
}

func (f *tlsFlags) certificate() (*tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(f.cert, f.key)
	if err != nil {
		return nil, fmt.Errorf("--rpc-tls-cert and --rpc-tls-key: %w", err)
	}
	return &pair, nil
}
