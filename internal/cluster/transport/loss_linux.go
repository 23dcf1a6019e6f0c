package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func stateOf(conn *net.TCPConn) (h tcpState) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return h
	}
	_ = raw.Control(func(fd uintptr) { // fails only once the connection is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// A busy receiver's late ACKs draw needless resends, which it reports as duplicates.
			h.lost = int64(info.Total_retrans) - int64(info.Dsack_dups)
			h.bad = info.Retransmits > 0 || time.Duration(info.Rtt)*time.Microsecond > longTrip
		}
	})
	return h
}
