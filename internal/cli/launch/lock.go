package launch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

// lockPatience covers a holder that was just killed and is still being torn down.
const lockPatience = 2 * time.Second

// Lock claims a folder for this process, until it closes the result or dies.
// The lock is on the folder itself, so it leaves nothing behind to go stale.
func Lock(dir string) (io.Closer, error) { return lockWithin(dir, lockPatience) }

func lockWithin(dir string, patience time.Duration) (io.Closer, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			break
		}
	}
	f.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is in use by another Fanout process: stop that one first, or choose another folder", dir)
	}
	return nil, fmt.Errorf("lock %s: %w", dir, err)
}
