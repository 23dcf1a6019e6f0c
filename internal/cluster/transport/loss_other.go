//go:build !linux

package transport

import "net"

// Where the kernel does not say, the network stays under suspicion.
func stateOf(*net.TCPConn) tcpState { return tcpState{bad: true} }
