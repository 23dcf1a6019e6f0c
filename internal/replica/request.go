package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

// `fanout recover` talks to a running store through files, so it takes the right to that store's folder.
// The command writes N.asked, the store renames it to N.taken, and in the end writes N.answer, which is
// empty or has the reason for a refusal. An interrupted command deletes N.taken, which ends the attempt.
// A store that starts deletes them all, so no request outlives its moment.
func requestsIn(dir string) string { return filepath.Join(dir, "recover") }

// clearRequests leaves the folder itself, which a request that arrives meanwhile would keep from being removed.
func clearRequests(dir string) error {
	if err := os.MkdirAll(requestsIn(dir), 0o755); err != nil {
		return err
	}
	files, err := os.ReadDir(requestsIn(dir))
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(filepath.Join(requestsIn(dir), file.Name())))
	}
	return err
}

func requestFile(dir string, shard int, stage string) string {
	return filepath.Join(requestsIn(dir), fmt.Sprintf("%d.%s", shard, stage))
}

func (n *Node) recoveryAsked(shard int) bool {
	return os.Rename(requestFile(n.cfg.Dir, shard, "asked"), requestFile(n.cfg.Dir, shard, "taken")) == nil
}

func (n *Node) recoveryAwaited(shard int) bool {
	_, err := os.Stat(requestFile(n.cfg.Dir, shard, "taken"))
	return !errors.Is(err, fs.ErrNotExist)
}

func (n *Node) answerRecovery(shard int, refusal error) {
	var answer []byte
	if refusal != nil {
		answer = []byte(refusal.Error())
	}
	if err := errors.Join(renameio.WriteFile(requestFile(n.cfg.Dir, shard, "answer"), answer, 0o666), os.RemoveAll(requestFile(n.cfg.Dir, shard, "taken"))); err != nil {
		n.cfg.Logger.Warn("cannot answer `fanout recover`", "shard", shard, "err", err)
	}
}

// Recover asks the running store whose Config.Dir is dir to carry on with a shard that has stopped, and
// waits until it has done so or refused. See recovery.
func Recover(ctx context.Context, dir string, shard int) error {
	asked, taken, answered := requestFile(dir, shard, "asked"), requestFile(dir, shard, "taken"), requestFile(dir, shard, "answer")
	_ = os.Remove(answered) // of an earlier request
	if err := os.WriteFile(asked, nil, 0o666); err != nil {
		return fmt.Errorf("%w: give the data folder of a running store that still has the shard", err)
	}
	defer os.Remove(asked)
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	for began := time.Now(); exists(asked) || exists(taken); time.Sleep(tick) {
		if ctx.Err() != nil {
			_ = os.Remove(asked) // first, since the store renames it
			_ = os.Remove(taken)
			return fmt.Errorf("%w: the store gives up the attempt, unless it has just finished; its log says which", ctx.Err())
		}
		if time.Since(began) > 2*steadyFor && os.Remove(asked) == nil {
			return errors.New("the store is not running, or does not hold the shard")
		}
	}
	answer, err := os.ReadFile(answered)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errors.New("the store has restarted: look at `fanout status`, and ask again if need be")
	case err == nil && len(answer) > 0:
		return errors.New(string(answer))
	}
	return err
}
