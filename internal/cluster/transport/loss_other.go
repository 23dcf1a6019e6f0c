//go:build !linux

package transport

import "net"

// Where the kernel does not say, the network stays under suspicion.
func healthOf(*net.TCPConn) health { return health{bad: true} }
