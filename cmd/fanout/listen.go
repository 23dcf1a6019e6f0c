package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// portPatience covers a predecessor that was just killed. It keeps its ports until its memory has been freed.
const portPatience = 5 * time.Second

func listen(flag, addr string) (net.Listener, error) {
	if addr == "" { // net.Listen would take it for every interface.
		return nil, fmt.Errorf("the topology has no address for this node: add one, or give %s", flag)
	}
	l, err := net.Listen("tcp", addr)
	for deadline := time.Now().Add(portPatience); errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
		l, err = net.Listen("tcp", addr)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: stop what holds the port, or choose another address with %s", err, flag)
	}
	return l, nil
}

const ownNameIsLoopback = "this node's host name resolves to a loopback address here, so other machines cannot reach it: " +
	"correct /etc/hosts, or give its network address in --listen and --rpc-listen"

// hiddenByOwnName reports whether a host's name has led to a loopback listener, in a cluster of several hosts.
// Debian's /etc/hosts does that to a machine's own name.
func hiddenByOwnName(t *topology.Topology, address string, listener net.Addr) bool {
	hostOf := func(address string) string {
		host, _, _ := net.SplitHostPort(address) // One without a host has "".
		return host
	}
	host := hostOf(address)
	return net.ParseIP(host) == nil && host != "localhost" && isLoopback(listener.String()) &&
		slices.ContainsFunc(t.Nodes, func(n topology.Node) bool { return hostOf(n.RPC) != host })
}

// loopbackAddress parses an address that only this machine can reach. Without a host it is on 127.0.0.1.
func loopbackAddress(text string) (string, error) {
	address, err := typed.ListenAddress(text)
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	if err == nil && !isLoopback(address) {
		err = fmt.Errorf("%s is not on loopback: to let other machines change the settings, give --enable-settings, and passwords with --web.config.file", address)
	}
	return address, err
}
