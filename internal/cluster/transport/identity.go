package transport

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
)

// The stream's metadata, which the server checks before it reads any frame.
const (
	keyProtocol = "fanout-protocol"
	keyCluster  = "fanout-cluster"
	keyRole     = "fanout-role"
	keyFrom     = "fanout-from"
	keyTo       = "fanout-to"
)

// An Identity is who a node is to its peers.
type Identity struct {
	Cluster, Node string
	Role          topology.Role
	// With Credentials, links are encrypted, and both ends prove who they are.
	// Without, each takes the other at its word.
	Credentials certs.File
}

func (id Identity) serverCredentials() credentials.TransportCredentials {
	if id.Credentials == "" {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(id.Credentials.ServerConfig())
}

func (id Identity) clientCredentials(server topology.Node) credentials.TransportCredentials {
	if id.Credentials == "" {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(id.Credentials.ClientConfig(certs.Subject{Cluster: id.Cluster, Role: server.Role, Node: server.Name}))
}

// introduce adds to the context of a new stream what admit reads at the other end.
func (id Identity) introduce(ctx context.Context, to string) context.Context {
	return metadata.AppendToOutgoingContext(ctx,
		keyProtocol, protocolVersion, keyCluster, id.Cluster, keyRole, string(id.Role), keyFrom, id.Node, keyTo, to)
}

// admit returns who has opened a stream, or why that node is not welcome.
func (s *Server) admit(ctx context.Context) (certs.Subject, error) {
	get := func(key string) string {
		return append(metadata.ValueFromIncomingContext(ctx, key), "")[0]
	}
	claimed := certs.Subject{Cluster: get(keyCluster), Role: topology.Role(get(keyRole)), Node: get(keyFrom)}
	switch {
	case get(keyProtocol) != protocolVersion:
		return claimed, status.Errorf(codes.FailedPrecondition, "%s speaks protocol %s, not %q: run one version of Fanout", s.id.Node, protocolVersion, get(keyProtocol))
	case claimed.Cluster != s.id.Cluster:
		return claimed, status.Errorf(codes.FailedPrecondition, "that address belongs to another cluster than %q: check the topology file", claimed.Cluster)
	case get(keyTo) != s.id.Node:
		return claimed, status.Errorf(codes.FailedPrecondition, "that address belongs to %s: check the topology file", s.id.Node)
	case s.id.Credentials != "" && claimed != certified(ctx):
		return claimed, status.Errorf(codes.PermissionDenied, "%s has shown the certificate of %s", claimed, certified(ctx))
	}
	return claimed, nil
}

// certified returns the node whose certificate the TLS handshake has verified.
func certified(ctx context.Context) certs.Subject {
	p, _ := peer.FromContext(ctx)
	return certs.SubjectOf(p.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0])
}
