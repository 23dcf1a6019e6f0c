package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
)

// schemes says how each kind of key signs. `fanout certs` makes ECDSA keys, and an authority from elsewhere may have another.
var schemes = map[x509.PublicKeyAlgorithm]struct {
	algorithm x509.SignatureAlgorithm
	hash      crypto.Hash
}{
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSA, crypto.SHA256},
	x509.Ed25519: {x509.PureEd25519, 0},
}

// Sign signs a message with the key in an authority's file.
func Sign(authorityPath string, message []byte) ([]byte, error) {
	authority, err := readPair(authorityPath)
	if err != nil {
		return nil, err
	}
	if !authority.Leaf.IsCA {
		return nil, fmt.Errorf("%s is the file of %s, and not of an authority", authorityPath, SubjectOf(authority.Leaf))
	}
	return crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, message, schemes[authority.Leaf.PublicKeyAlgorithm].hash)
}

// CheckSignature fails unless an authority that the node trusts has itself signed the message. No node's key will do.
func (f File) CheckSignature(message, signature []byte) error {
	_, authorities, err := f.read()
	if err != nil {
		return err
	}
	for _, a := range authorities {
		if a.IsCA && a.CheckSignature(schemes[a.PublicKeyAlgorithm].algorithm, message, signature) == nil {
			return nil
		}
	}
	return errors.New("it is not that of an authority that this node trusts")
}
