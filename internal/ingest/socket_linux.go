package ingest

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// askSocket returns how long ago the last data reached a TCP socket, and whether the other end has closed since.
func askSocket(socket syscall.Conn) (age time.Duration, closed bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age, closed = time.Duration(info.Last_data_recv)*time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
			}
		})
	}
	const longestTick = 10 * time.Millisecond // by which the kernel's count may be too high
	return max(age-longestTick, 0), closed || err != nil
}
