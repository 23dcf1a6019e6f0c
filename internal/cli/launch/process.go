package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Process is a child of this program. On Linux it dies when this program does.
type Process struct {
	cmd  *exec.Cmd
	log  string
	done chan struct{}
}

// manners say how the kernel should run a child. The zero value is as it runs this program.
type manners struct {
	timerSlack time.Duration // how late it may end a sleep
	niceness   int           // is added to this program's
}

// Start runs the node's Argv with extra flags after it, and sets its PID.
func (n *Node) Start(extra ...string) (*Process, error) {
	p, err := start(0, n.manners, n.Log, slices.Concat(n.Argv, extra))
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.PID = p.PID()
	return p, nil
}

// Start runs a program, and appends its output to the file log.
func Start(log string, argv ...string) (*Process, error) { return StartInGroup(0, log, argv...) }

// StartInGroup is Start with another Unix group, which takes root. Group 0 is this program's.
func StartInGroup(group uint32, log string, argv ...string) (*Process, error) {
	return start(group, manners{}, log, argv)
}

func start(group uint32, m manners, log string, argv []string) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(log), 0o755); err != nil {
		return nil, err
	}
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()

	p := &Process{cmd: exec.Command(argv[0], argv[1:]...), log: log, done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.SysProcAttr = dieWithParent()
	if group != 0 {
		p.cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: group, NoSetGroups: true}
	}
	started := make(chan error)
	go func() {
		// To the kernel the parent is this thread, so it must outlive the child.
		runtime.LockOSThread()
		if m == (manners{}) { // Any other thread ends with this goroutine, since it may not undo its niceness.
			defer runtime.UnlockOSThread()
		}
		m.adopt()
		err := p.cmd.Start()
		started <- err
		if err == nil {
			_ = p.cmd.Wait() // ProcessState keeps the outcome.
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends sig to the process, unless that is gone.
func (p *Process) Signal(sig os.Signal) { _ = p.cmd.Process.Signal(sig) }

// Done is closed once the process has ended and has been reaped.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stop asks the process to end, kills it if it has not after grace, and
// returns once it is gone.
func (p *Process) Stop(grace time.Duration) {
	// A signal fails only if the process is gone already.
	if grace > 0 {
		_ = p.cmd.Process.Signal(syscall.SIGTERM)
		_ = p.cmd.Process.Signal(syscall.SIGCONT) // A paused process would never see the first.
	}
	select {
	case <-p.done:
	case <-time.After(grace):
		_ = p.cmd.Process.Kill()
		<-p.done
	}
}

// Outcome waits for the process to end, and says how it did.
func (p *Process) Outcome() *os.ProcessState {
	<-p.done
	return p.cmd.ProcessState
}

// Tail returns the last lines of the process's log.
func (p *Process) Tail(lines int) string { return Tail(p.log, lines) }

// Tail returns the last lines of a log, as far as they lie in its last 64 KiB.
func Tail(log string, lines int) string {
	f, err := os.Open(log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err.Error()
	}
	b := make([]byte, min(info.Size(), 64<<10))
	n, _ := f.ReadAt(b, info.Size()-int64(len(b)))
	all := strings.Split(strings.TrimSpace(string(b[:n])), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

var crashSigns = regexp.MustCompile(`WARNING: DATA RACE|panic: |panic serving|fatal error: `)

// Crash returns what a log says from its first panic or data race on, or "" if it shows none.
func Crash(log string) string {
	const mostBytes = 6000
	text, _ := os.ReadFile(log)
	at := crashSigns.FindIndex(text)
	if at == nil {
		return ""
	}
	return string(text[at[0]:min(len(text), at[0]+mostBytes)])
}
