package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/witness"
)

// killedBesideSilent restarts stores beside one that has not yet lost its vote. They must come back by
// their marks. Two old disks that have marks at hand must not.
func (t *trial) killedBesideSilent(hold time.Duration) error {
	for _, killed := range []int{1, 2} {
		if err := t.restartBesideSilent(killed); err != nil {
			return err
		}
	}
	if err := t.revertInPlace(hold / 2); err != nil {
		return err
	}
	return t.returnToFormerMachine(hold / 2)
}

func (t *trial) restartBesideSilent(killed int) error {
	holders := t.holders()
	silent, names := holders[2:], holders[:killed]
	bringBack, err := t.leave(named("kill %v", silent), 5*time.Second, t.kill(silent))
	if err != nil {
		return err
	}
	w := witness.Wound{Name: fmt.Sprint("restart ", names), Stalls: true, Dark: killed > 1}
	if err := t.restartBeside(silent, w, t.kill(names), names[0]); err != nil {
		return err
	}
	return t.wound(named("bring back %v", silent), 0, lifting(bringBack))
}

// revertInPlace sets a volume back to a snapshot, so that the store's folder keeps its path and inode.
func (t *trial) revertInPlace(hold time.Duration) error {
	holders := t.holders()
	restore, err := t.copyDisk(holders[1])
	if err != nil {
		return err
	}
	return t.besideOldDisk(holders, t.kill(holders[2:]), hold, func(dir string) error {
		snapshot := dir + ".snapshot"
		files, err := os.ReadDir(dir)
		for _, file := range files {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, file.Name())))
		}
		return errors.Join(err, restore(snapshot), os.CopyFS(dir, os.DirFS(snapshot)), os.RemoveAll(snapshot))
	})
}

// returnToFormerMachine runs a store from a copy of its folder, with other shared memory. Then
// the store returns to the folder and the marks that it has left, which agree with each other.
func (t *trial) returnToFormerMachine(hold time.Duration) error {
	holders := t.holders()
	moved, dir := holders[1:2], t.data(holders[1])
	left := dir + ".left"
	err := t.wound(named("move %v to another machine", moved), 0, func() (func() error, error) {
		start := func() error { return t.start(moved, "--marks-dir", t.Dir) }
		return start, errors.Join(t.stop(moved, 0), os.Rename(dir, left), os.CopyFS(dir, os.DirFS(left)))
	})
	if err != nil {
		return err
	}
	return t.besideOldDisk(holders, t.kill(holders[2:]), hold, func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(left, dir)) })
}

// checkWaits fails if a store with an old disk is ready. The witness may see no loss even so, since
// a paused follower finds its leader's entries in its socket when it wakes.
func (t *trial) checkWaits(name string) error {
	n, _ := t.Node(name)
	if _, err := get(t.ctx, n, "/-/ready"); err == nil {
		return fmt.Errorf("%s has joined with an old disk, and without hearing from every voter", name)
	}
	return nil
}
