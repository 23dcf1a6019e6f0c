package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/alecthomas/kingpin/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

func certsCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	path := localPath(cmd.Flag("topology", "The cluster's topology.").PlaceHolder("FILE").Required())
	out := localPath(cmd.Flag("out", "Where the credentials go. Those that are already there are kept, so give the same folder again after adding nodes.").PlaceHolder("DIR").Required())
	return func(context.Context) error {
		t, err := topology.Load(*path)
		if err != nil {
			return err
		}
		issued, err := certs.Issue(*out, t)
		for _, file := range issued {
			fmt.Println(file)
		}
		if err != nil {
			return err
		}
		fmt.Printf("Issued %d, and kept %d. Give each node its own file, and no other, as --credentials FILE.\nKeep %s secret and off the nodes: it is needed only to add more, and to sign topologies.\n",
			len(issued), len(t.Nodes)-len(issued), certs.AuthorityIn(*out))
		return nil
	}
}

// credentialFlags secure the traffic between nodes.
type credentialFlags struct {
	credentials string
	insecure    bool
}

func (f *credentialFlags) add(cmd flagger) {
	cmd.Flag("credentials", "This node's file from `fanout certs`. Traffic between nodes then uses mutual TLS.").PlaceHolder("FILE").SetValue(optional(&f.credentials, typed.Path))
	cmd.Flag("insecure", "Serve other nodes off loopback without credentials. Whoever reaches the RPC port can then read, change and destroy all data.").BoolVar(&f.insecure)
}

// identity returns who this node is to its peers. It fails if strangers could
// reach the node's RPC address, unless the operator has accepted that.
func (f *nodeFlags) identity(cluster string, self topology.Node, address string) (transport.Identity, error) {
	id := transport.Identity{Cluster: cluster, Role: self.Role, Node: self.Name, Credentials: certs.File(f.credentials), Version: new(version.InForce)}
	switch {
	case f.credentials != "" && f.insecure:
		return id, errors.New("give --credentials or --insecure, not both")
	case f.credentials != "":
		if err := id.Credentials.Check(certs.Subject{Cluster: cluster, Role: self.Role, Node: self.Name}); err != nil {
			return id, fmt.Errorf("--credentials %s: %w", f.credentials, err)
		}
	case !f.insecure && address != "" && !isLoopback(address):
		return id, fmt.Errorf("%s is not a loopback address, and without credentials whoever reaches it can read, change and destroy all data. "+
			"Run `fanout certs --topology %s --out DIR` once for the cluster, and start this node with --credentials %s; or accept the risk with --insecure",
			address, cmp.Or(f.topology, "FILE"), certs.FileIn("DIR", self.Name))
	}
	return id, nil
}

func isLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}
