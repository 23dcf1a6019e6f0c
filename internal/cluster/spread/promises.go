package spread

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A promise is a node's agreement to new splits, which other nodes may since have made.
type promise struct {
	Version int              `json:"version"`
	Splits  []topology.Split `json:"splits"`
	given   *Document        // nil after a restart
}

type promises struct {
	open    []promise // oldest first
	unsaved bool
}

// errRivalled is a refusal that counts only while some node is out of reach.
var errRivalled = errors.New("hand that topology over again, or bring every node into reach")

func (p promise) rivals(splits []topology.Split) bool {
	n := min(len(p.Splits), len(splits))
	return !slices.Equal(p.Splits[:n], splits[:n])
}

func promisesIn(dataDir string) string { return filepath.Join(dataDir, "promised-splits") }

func loadPromises(config Config) (p promises) {
	text, err := readChecked(promisesIn(config.Dir))
	if text != nil {
		err = json.Unmarshal(text, &p.open)
	}
	if err != nil {
		config.Logger.Warn("starting without the splits that this node had agreed to", "err", err)
	}
	return p
}

// The caller of each method below holds k.mu.

// openPromises drops those that the topology in use has settled.
func (k *Keeper) openPromises() []promise {
	k.promises.open = slices.DeleteFunc(k.promises.open, func(p promise) bool { return len(p.Splits) <= len(k.current.Splits) || p.rivals(k.current.Splits) })
	return k.promises.open
}

// promiseSplits agrees to a document's new splits, if it has any.
func (k *Keeper) promiseSplits(d *Document) {
	if len(d.Splits) > len(k.current.Splits) {
		k.setPromises(append(k.openPromises(), promise{d.Version, d.Splits, d}))
	}
}

// checkNoRival returns errRivalled if the node has agreed to other splits than a document's.
func (k *Keeper) checkNoRival(d *Document) error {
	for _, old := range k.openPromises() {
		if old.rivals(d.Splits) {
			return fmt.Errorf("it has agreed to the splits of another version %d, and has not heard what became of that: %w", old.Version, errRivalled)
		}
	}
	return nil
}

func (k *Keeper) dropPromise(d *Document) {
	if i := slices.IndexFunc(k.promises.open, func(p promise) bool { return p.given == d }); i >= 0 {
		k.setPromises(slices.Delete(k.promises.open, i, i+1))
	}
}

// checkNotSuperseded refuses splits if the node has agreed to others after them. A hand-over may have counted on that.
func (k *Keeper) checkNotSuperseded(d *Document) error {
	var agreed bool
	var later *promise
	for _, p := range k.openPromises() {
		if !p.rivals(d.Splits) {
			agreed, later = true, nil
		} else if agreed {
			later = &p
		}
	}
	if later != nil {
		return fmt.Errorf("this node has since agreed to the splits of another version %d: hand the right topology over again", later.Version)
	}
	return nil
}

// setPromises goes on if the disk refuses, as take does.
func (k *Keeper) setPromises(open []promise) {
	k.promises = promises{open, true}
	_ = k.savePromises() // Run reports a failure that lasts.
}

func (k *Keeper) savePromises() error {
	if !k.promises.unsaved {
		return nil
	}
	text, _ := json.Marshal(k.promises.open) // It has only numbers.
	if err := writeChecked(promisesIn(k.config.Dir), text); err != nil {
		return fmt.Errorf("the splits that this node has agreed to cannot be saved: %w", err)
	}
	k.promises.unsaved = false
	return nil
}
