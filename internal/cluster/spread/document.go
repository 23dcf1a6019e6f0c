package spread

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/klauspost/compress/snappy"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread/spreadpb"
)

const (
	// signatureLine opens the last line of a signed text. To YAML it is a comment.
	signatureLine = "# signature: "
	// purpose is signed before the text, so that nothing else that an authority has signed passes for a topology.
	purpose = "Fanout topology\n"
	// mostText is in bytes, and has room for topology.MaxShards.
	mostText = 4 << 20
)

// A Document is a topology with the text in which it was handed over. It is never changed.
type Document struct {
	*topology.Topology
	text []byte
}

// Propose returns the request that hands t over. authority is the path of the file that signs it, or "" in a cluster without credentials.
func Propose(t *topology.Topology, authority string) ([]byte, error) {
	text := t.Text()
	if authority != "" {
		signature, err := certs.Sign(authority, append([]byte(purpose), text...))
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "%s%s\n", signatureLine, base64.StdEncoding.EncodeToString(signature))
	}
	return pack(text), nil
}

func pack(text []byte) []byte { return packProposal(&spreadpb.Proposal{Text: text}) }

func packProposal(p *spreadpb.Proposal) []byte { return snappy.Encode(nil, wire.Marshal(p)) }

func unpack(request []byte) (*spreadpb.Proposal, error) {
	if size, _ := snappy.DecodedLen(request); size > mostText { // Decode reports the error.
		return nil, fmt.Errorf("a topology may take at most %d MiB", mostText>>20)
	}
	var p spreadpb.Proposal
	plain, err := snappy.Decode(nil, request)
	if err == nil {
		err = wire.Unmarshal(plain, &p)
	}
	if err != nil {
		return nil, fmt.Errorf("this is not a topology as `fanout spread` sends it: %w", err)
	}
	return &p, nil
}

// open reads a text that has come over the network. With credentials, nothing is parsed before its signature has been checked.
func open(text []byte, credentials certs.File) (*Document, error) {
	if credentials != "" {
		signed, line, found := bytes.Cut(text, []byte("\n"+signatureLine))
		signature, err := base64.StdEncoding.DecodeString(string(line))
		if !found || err != nil || bytes.ContainsAny(bytes.TrimSuffix(line, []byte("\n")), "\r\n") {
			return nil, errors.New("the topology is not signed: give --authority, with the authority.pem that `fanout certs` made")
		}
		if err := credentials.CheckSignature(fmt.Appendf(nil, "%s%s\n", purpose, signed), signature); err != nil {
			return nil, fmt.Errorf("the topology's signature is refused: %w", err)
		}
	}
	t, err := topology.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("the topology is not valid: %w", err)
	}
	return &Document{t, text}, nil
}
