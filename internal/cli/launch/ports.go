package launch

import (
	"fmt"
	"io"
	"net"
	"os"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Node ports lie below the ephemeral range. Otherwise some outgoing connection
// could take a dead node's port, and keep it from coming back.
const firstPort, usualEphemeralPort, fewestPorts = 10000, 32768, 2000

var portCount = countPorts()

func countPorts() int {
	var ephemeral int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &ephemeral); err != nil || ephemeral < firstPort+fewestPorts {
		ephemeral = usualEphemeralPort
	}
	return min(ephemeral, usualEphemeralPort) - firstPort
}

// Ports hands out loopback TCP ports, and keeps other clusters off them even
// while their nodes are down: it holds the UDP port of the same number.
type Ports struct {
	next, tried int
	claims      []io.Closer
}

// NewPorts starts its search at a place drawn from dir, so that a cluster
// tends to get the same ports each time, and two clusters seldom compete.
func NewPorts(dir string) *Ports {
	return &Ports{next: int(xxhash.Sum64String(dir) % uint64(portCount))}
}

// hold keeps Claim away from the port of addr, which somebody else chose.
func (p *Ports) hold(addr string) {
	_, port, _ := net.SplitHostPort(addr)
	if claim, err := net.ListenPacket("udp", net.JoinHostPort("127.0.0.1", port)); err == nil {
		p.claims = append(p.claims, claim)
	}
}

// Claim returns the address of a free port.
func (p *Ports) Claim() (string, error) {
	for p.tried < portCount {
		addr := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+(p.next+p.tried)%portCount))
		p.tried++
		claim, err := net.ListenPacket("udp", addr)
		if err != nil {
			continue
		}
		if checkFree(addr) != nil {
			claim.Close()
			continue
		}
		p.claims = append(p.claims, claim)
		return addr, nil
	}
	return "", fmt.Errorf("no port from %d to %d could be opened: start fewer nodes, or raise the limit on open files", firstPort, firstPort+portCount-1)
}

func (p *Ports) claimFor(n *topology.Node) (err error) {
	if n.HTTP, err = p.Claim(); err == nil {
		n.RPC, err = p.Claim()
	}
	return err
}

// Release gives up every claim.
func (p *Ports) Release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func checkFree(addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return l.Close()
}
