//go:build !linux

package ingest

import (
	"syscall"
	"time"
)

func askSocket(syscall.Conn) (age time.Duration, closed bool) { return 0, false }
