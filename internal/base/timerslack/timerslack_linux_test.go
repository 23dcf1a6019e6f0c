package timerslack

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const asProgram = "TIMERSLACK_TEST_PROGRAM"

// As a program, the test prints its process's id, whether it has started twice, and the slack of a thread that is not the first.
func init() {
	if os.Getenv(asProgram) == "" {
		return
	}
	Raise()
	slack := make(chan time.Duration)
	go func() { slack <- current() }()
	fmt.Println(os.Getpid(), os.Getenv(raisedVariable) != "", <-slack)
	os.Exit(0)
}

func TestAProgramStartsAgainOnlyIfItLacksSlack(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, given := range []time.Duration{50 * time.Microsecond, Usual, 2 * time.Millisecond} {
		program := exec.Command(os.Args[0])
		program.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0")
		var printed []byte
		require.NoError(t, passOn(given, func() (err error) {
			printed, err = program.Output()
			return err
		}))
		require.Equal(t, fmt.Sprintln(program.Process.Pid, given < Usual, max(given, Usual)), string(printed))
	}
}
