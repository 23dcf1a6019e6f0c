package inject

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/launch"
)

// On loopback a packet does not say which process sent it, and a node that is
// cut off keeps dialling from new ports. So the rules drop all traffic of the
// cluster's RPC ports, except on connections known to be between two of the
// other nodes. A new one of those loses its first SYN and opens a second late.
const rules = `table ip %[1]s
delete table ip %[1]s
table ip %[1]s {
	set rpc { type inet_service; elements = { %[2]s } }
	set spared { type inet_service . inet_service; elements = { %[3]s } }
	chain input {
		type filter hook input priority 0
		iif lo tcp dport @rpc tcp sport . tcp dport != @spared drop
		iif lo tcp sport @rpc tcp dport . tcp sport != @spared drop
	}
}
`

var table = "fanout_lab_" + strconv.Itoa(os.Getpid())

const rescanPeriod = 400 * time.Millisecond

// Cut drops every RPC packet to or from the nodes until ctx ends. It needs
// nftables, and the right to use it.
func Cut(ctx context.Context, c *launch.Cluster, nodes ...*launch.Node) (err error) {
	var ports []string
	healthy := map[uint64]bool{} // RPC ports
	for _, n := range c.Nodes {
		address, err := netip.ParseAddrPort(n.RPC)
		if err != nil || !address.Addr().IsLoopback() {
			return fmt.Errorf("%s listens on %s: only a cluster on loopback can be cut", n.Name, n.RPC)
		}
		ports = append(ports, strconv.Itoa(int(address.Port())))
		healthy[uint64(address.Port())] = !slices.ContainsFunc(nodes, func(cut *launch.Node) bool { return cut.Name == n.Name })
	}
	var applied []string
	defer func() {
		if applied != nil {
			err = errors.Join(err, nft("delete table ip "+table))
		}
	}()
	for {
		connections, err := spared(healthy, nodes)
		if err != nil {
			return err
		}
		if !slices.Equal(connections, applied) {
			if err := nft(fmt.Sprintf(rules, table, strings.Join(ports, ", "), strings.Join(connections, ", "))); err != nil {
				return err
			}
			applied = connections
		}
		if !sleep.For(ctx, rescanPeriod) {
			return nil
		}
	}
}

// spared returns the connections to healthy ports that no cut node holds, as "from . to".
func spared(healthy map[uint64]bool, cut []*launch.Node) ([]string, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	// The sockets are listed before their owners, so that a new one of a cut node's is never missed.
	//lint:ignore SA1019 Netlink is faster, but one read in each rescanPeriod costs little.
	sockets, err := proc.NetTCP()
	if err != nil {
		return nil, err
	}
	held := map[string]bool{}
	for _, n := range cut {
		process, err := proc.Proc(n.PID)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", n.Name, err)
		}
		files, err := process.FileDescriptorTargets()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", n.Name, err)
		}
		for _, file := range files {
			held[file] = true
		}
	}
	connections := []string{"0 . 0"} // a set cannot be written empty
	for _, s := range sockets {
		if healthy[s.RemPort] && s.Inode != 0 && !held[fmt.Sprintf("socket:[%d]", s.Inode)] {
			connections = append(connections, fmt.Sprintf("%d . %d", s.LocalPort, s.RemPort))
		}
	}
	slices.Sort(connections)
	return slices.Compact(connections), nil
}

// CanCut reports why Cut would fail here, without changing anything.
func CanCut() error { return nft(fmt.Sprintf(rules, "fanout_lab", "0", "0 . 0"), "--check") }

func nft(script string, flags ...string) error {
	cmd := exec.Command("nft", append(flags, "--file", "-")...)
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cutting a zone off needs nftables and root: nft: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
