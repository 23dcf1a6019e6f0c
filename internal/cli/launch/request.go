package launch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
)

// `fanout resize` and `fanout up` talk through two files, so that only those who may write to the folder can resize its cluster.

const (
	resizeFolder            = "resize"
	requestFile, answerFile = "request.json", "answer.json"
	requestPoll             = 200 * time.Millisecond
)

// A request replaces any earlier one, even if that is still being carried out.
type request struct {
	ID     string
	Stores int
}

type answer struct {
	ID       string // of the request
	Progress string
	Done     bool
	Error    string
}

// Resize has the Up that runs in dir go to so many stores, and returns once the shards are spread over them. Up goes on if ctx ends.
func Resize(ctx context.Context, dir string, stores int, show func(progress string)) error {
	if _, err := ReadCluster(dir); err != nil {
		return err
	}
	folder, asked := filepath.Join(dir, resizeFolder), request{rand.Text(), stores}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	lock, err := lockWithin(folder, 0)
	if err != nil {
		return fmt.Errorf("another `fanout resize` may be running: %w", err)
	}
	defer lock.Close()
	if err := writeJSON(filepath.Join(folder, requestFile), asked); err != nil {
		return err
	}
	for shown := ""; ; {
		if owner, err := lockWithin(dir, 0); err == nil {
			return errors.Join(errNotRunning(dir), owner.Close())
		}
		if _, err := os.Stat(filepath.Join(folder, requestFile)); err != nil {
			return errors.New("`fanout up` has been restarted: run this command again")
		}
		var a answer
		if readJSON(filepath.Join(folder, answerFile), &a) != nil || a.ID != asked.ID {
			a = answer{}
		}
		if a.Error != "" {
			return errors.New(a.Error)
		}
		if a.Progress != shown {
			shown = a.Progress
			show(shown)
		}
		if a.Done {
			return nil
		}
		if !sleep.For(ctx, requestPoll) {
			return errors.New("interrupted, but the cluster goes on with the change: run this command again to wait for it")
		}
	}
}

// serve carries out requests until ctx ends.
func (r *resizer) serve(ctx context.Context) {
	folder := filepath.Join(r.folder.Path, resizeFolder)
	// next waits for a request other than the last.
	next := func(ctx context.Context, last request) (asked request, ok bool) {
		for sleep.For(ctx, requestPoll) {
			if readJSON(filepath.Join(folder, requestFile), &asked) == nil && asked != last {
				return asked, true
			}
		}
		return last, false
	}
	for asked, ok := next(ctx, request{}); ok; asked, ok = next(ctx, asked) {
		reply := func(a answer) {
			a.ID = asked.ID
			if err := writeJSON(filepath.Join(folder, answerFile), a); err != nil {
				r.log.Warn("cannot answer `fanout resize`", "err", err)
			}
		}
		current, end := context.WithCancel(ctx)
		go func() {
			next(current, asked)
			end()
		}()
		err := r.begin(ctx, asked.Stores)
		if err == nil {
			err = r.finish(current, func(progress string) { reply(answer{Progress: progress}) })
		}
		end()
		switch {
		case ctx.Err() != nil:
		case err != nil:
			reply(answer{Error: err.Error()})
		default:
			reply(answer{Done: true, Progress: fmt.Sprintf("The cluster has %d stores and %d shards.", asked.Stores, len(r.cluster.Shards))})
		}
	}
}
