package harness

import (
	"os"
	"path/filepath"
	"syscall"
)

// buildOnce returns the path of a program in binDir, which other test processes may share. The first to ask builds it, and the others wait.
func buildOnce(name string, build func() string) string {
	if binDir == "" {
		panic("harness: TestMain must call harness.Main")
	}
	path := filepath.Join(binDir, name)
	lock := must(os.Create(path + ".lock"))
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		panic(err)
	}
	if _, err := os.Stat(path); err == nil {
		return path
	}
	return build()
}
