package faults

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// On loopback a packet does not say which process sent it. So each node runs in
// a Unix group of its own, and a connection is marked with the group that dialled it.
// inject.Cut does without, since it must cut a cluster that it did not start; but it
// can only cut nodes off whole.
const firstGroup = 61000

func (c *cluster) group(name string) uint32 {
	if !slices.Contains(c.grouped, name) {
		c.grouped = append(c.grouped, name)
	}
	return firstGroup + uint32(slices.Index(c.grouped, name))
}

func (c *cluster) port(name string) uint16 {
	n, _ := c.Node(name)
	return netip.MustParseAddrPort(n.RPC).Port()
}

// dialled matches the packets that some nodes send on connections that they opened to others.
func (c *cluster) dialled(from, to []string) []string { return c.matches(from, "dport", to) }

// packets matches all that some nodes send to others.
func (c *cluster) packets(from, to []string) []string {
	return append(c.dialled(from, to), c.matches(to, "sport", from)...)
}

// between matches the packets in both directions.
func (c *cluster) between(some, others []string) []string {
	return append(c.packets(some, others), c.packets(others, some)...)
}

func (c *cluster) matches(diallers []string, end string, listeners []string) (matches []string) {
	for _, dialler := range diallers {
		for _, listener := range listeners {
			matches = append(matches, fmt.Sprintf("tcp %s %d ct mark %d", end, c.port(listener), c.group(dialler)))
		}
	}
	return matches
}

// chain makes a table of one chain, and returns how to delete it.
func (c *cluster) chain(hook, rules string) (undo func() error, err error) {
	table := fmt.Sprintf("table ip fanout_%s_%s", c.Cluster, hook)
	return func() error { return run("nft", "delete "+table) }, run("nft", table+fmt.Sprintf(chainText, hook, rules))
}

const chainText = " { chain %s { type filter hook %[1]s priority 0; %s }; }"

// markConnections must last as long as the cluster. After a gap in tracking, the
// kernel disowns a connection's packets, and they would pass every cut.
func (c *cluster) markConnections() (undo func() error, err error) {
	var ports []string
	for _, n := range c.Nodes {
		ports = append(ports, fmt.Sprint(c.port(n.Name)))
	}
	var rules strings.Builder
	for _, n := range c.Nodes {
		fmt.Fprintf(&rules, "oif lo tcp dport { %s } meta skgid %d ct mark set %[2]d; ", strings.Join(ports, ", "), c.group(n.Name))
	}
	return c.chain("output", rules.String())
}

// drop loses a share of the packets that match, until undo is called.
func (c *cluster) drop(matches []string, percent int) (undo func() error, err error) {
	var rules strings.Builder
	for _, match := range matches {
		fmt.Fprintf(&rules, "iif lo %s numgen random mod 100 <= %d drop; ", match, percent-1)
	}
	return c.chain("input", rules.String())
}

func canFilter() error {
	return run("nft", "--check", "table ip fanout_lab"+fmt.Sprintf(chainText, "output", "meta skgid 1 ct mark set 1 numgen random mod 2 0 drop;"))
}
