package transport

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

// A link opens with a hello from the node that dials, and an answer to it. Nodes of different
// clusters refuse each other. With credentials all of that is inside TLS, and a peer's name and role are
// those in its certificate.
//
// The layout of these two messages never changes, except by fields added at the end. Each
// node states a range of cluster versions, from the one that it goes by to the newest that its build can run. The ranges
// must overlap. So a release can run beside its predecessor until the upgrade is finished, and not afterwards.
const (
	// protocolOfV1 is what version 1 sent in place of its number.
	protocolOfV1 = 7017
	// VersionAdvice ends each refusal of another version. Every release uses these same words.
	VersionAdvice = "run releases of Fanout that are closer together"

	// greeting opens both messages, so that another protocol is told apart at once.
	greeting = "fanout"

	// Anyone stands for the name of a node of which only the address is known. Whichever node of the cluster is there answers to it.
	Anyone = "the node at that address"
)

// An Identity is who a node is to its peers.
type Identity struct {
	Cluster, Node string
	Role          topology.Role
	// With Credentials, links are encrypted, and both ends prove who they are.
	// Without, each takes the other at its word.
	Credentials certs.File
	// Version is shared by the node's Peers and its Server.
	Version *version.InForce
}

type hello struct {
	oldest, newest uint64
	from           certs.Subject
	to             string
	prerelease     int    // of newest
	arithmetic     uint64 // 0 if it is not stated
}

func (h hello) encode() []byte {
	var e wire.Encoder
	e.Uvarint(h.oldest)
	e.Uvarint(h.newest)
	for _, text := range []string{h.from.Cluster, string(h.from.Role), h.from.Node, h.to} {
		e.String(text)
	}
	e.Int(h.prerelease)
	e.Uint64(h.arithmetic)
	return e.B
}

func decodeHello(b []byte) (hello, error) {
	d := wire.NewDecoder(b)
	h := hello{oldest: d.Uvarint(), newest: d.Uvarint()}
	h.from, h.to = certs.Subject{Cluster: d.String(), Role: topology.Role(d.String()), Node: d.String()}, d.String()
	if len(d.B) > 0 { // version 1 ends here
		h.prerelease = d.Int()
	}
	if len(d.B) > 0 { // and version 2 here
		h.arithmetic = d.Uint64()
	}
	return h, d.Err()
}

// introduce is the dialling node's half of the handshake. It returns the connection to go on with.
func (id Identity) introduce(conn net.Conn, to topology.Node) (net.Conn, error) {
	if id.Credentials != "" && to.Name == Anyone {
		conn = tls.Client(conn, id.Credentials.ClusterConfig(id.Cluster))
	} else if id.Credentials != "" {
		conn = tls.Client(conn, id.Credentials.ClientConfig(certs.Subject{Cluster: id.Cluster, Role: to.Role, Node: to.Name}))
	}
	self := certs.Subject{Cluster: id.Cluster, Role: id.Role, Node: id.Node}
	oldest, newest := id.versions()
	if err := writeGreeting(conn, hello{oldest, newest, self, to.Name, version.Prerelease, arithmetic}.encode()); err != nil {
		return nil, err
	}
	answer, err := readGreeting(conn)
	if err != nil {
		return nil, err
	}
	d := wire.NewDecoder(answer)
	if spoken, refusal := d.Uvarint(), d.String(); refusal != "" {
		return nil, errors.New(refusal)
	} else if spoken < oldest || spoken > newest {
		d.Fail(wire.ErrMalformed)
	}
	return conn, d.Err()
}

// welcome is the other half. It also returns who has dialled.
func (id Identity) welcome(conn net.Conn, listed func(certs.Subject) bool) (_ net.Conn, from certs.Subject, err error) {
	if id.Credentials != "" {
		conn = tls.Server(conn, id.Credentials.ServerConfig())
	}
	request, err := readGreeting(conn)
	if err != nil {
		return nil, from, err
	}
	h, err := decodeHello(request)
	if err != nil {
		return nil, from, err
	}
	certified, refusal := h.from, ""
	if secure, ok := conn.(*tls.Conn); ok {
		certified = certs.SubjectOf(secure.ConnectionState().PeerCertificates[0])
	}
	spoken, refused := id.admit(h, certified)
	if refused == nil && !listed(certified) {
		refused = fmt.Errorf("the topology of %s does not list %s: give it the new one", id.Node, certified)
	}
	if refused != nil {
		refusal = refused.Error()
	}
	var e wire.Encoder
	e.Uvarint(spoken)
	e.String(refusal)
	return conn, h.from, errors.Join(refused, writeGreeting(conn, e.B))
}

// admit returns the version that a link will speak, or why the node that has dialled is not welcome.
func (id Identity) admit(h hello, certified certs.Subject) (spoken uint64, err error) {
	oldest, newest := id.versions()
	switch spoken = min(h.newest, newest); {
	case h.newest == protocolOfV1:
		return 0, fmt.Errorf("%s is at cluster version %d, which cannot talk to release 0.1.0: stop every node to upgrade from that, or %s", id.Node, oldest, VersionAdvice)
	case spoken < max(h.oldest, oldest):
		return 0, fmt.Errorf("%s speaks cluster versions %d to %d, not %d to %d: %s", id.Node, oldest, newest, h.oldest, h.newest, VersionAdvice)
	case h.newest <= newest && h.prerelease != version.Cluster(h.newest).Mark().Prerelease:
		return 0, fmt.Errorf("%s does not speak pre-release %d of cluster version %d: %s", id.Node, h.prerelease, h.newest, VersionAdvice)
	case h.from.Cluster != id.Cluster && (h.from.Cluster != "" || h.to != Anyone): // Without credentials, a new node has yet to learn the name.
		return 0, fmt.Errorf("that address belongs to another cluster than %q: check the topology file", h.from.Cluster)
	case h.to != id.Node && h.to != Anyone:
		return 0, fmt.Errorf("that address belongs to %s: check the topology file", id.Node)
	case h.from != certified:
		return 0, fmt.Errorf("%s has shown the certificate of %s", h.from, certified)
	case h.arithmetic != 0 && h.arithmetic != arithmetic:
		return 0, fmt.Errorf("%s and %s round some results differently, so their answers would differ: give both a binary from `make dist`", h.from.Node, id.Node)
	}
	return spoken, nil
}

// versions returns the range of cluster versions that the node speaks now.
func (id Identity) versions() (oldest, newest uint64) {
	return uint64(id.Version.Get()), uint64(version.Newest)
}

// mostGreetingBytes bounds what a stranger can make a node hold.
const mostGreetingBytes = 4 << 10

func writeGreeting(conn io.Writer, body []byte) error {
	body = body[:min(len(body), mostGreetingBytes)]
	_, err := conn.Write(append(binary.LittleEndian.AppendUint16([]byte(greeting), uint16(len(body))), body...))
	return err
}

func readGreeting(conn io.Reader) ([]byte, error) {
	var head [len(greeting) + 2]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return nil, fmt.Errorf("the handshake failed (do both nodes have credentials, or neither?): %w", err)
	}
	size := binary.LittleEndian.Uint16(head[len(greeting):])
	if string(head[:len(greeting)]) != greeting || size > mostGreetingBytes {
		return nil, errors.New("that address is not the RPC port of a node: check the topology file")
	}
	body := make([]byte, size)
	_, err := io.ReadFull(conn, body)
	return body, err
}
