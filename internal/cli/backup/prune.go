package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Each run announces itself by a marker, and deletes only if it then finds no other. A run that
// begins later can use none of what it deletes: that run shares files only with the newest backup.
const (
	markersPrefix = "running/"
	// markerLife is how long the marker of a run that was killed holds up the deleting.
	markerLife = 24 * time.Hour
)

// ownKey matches what a run stores, and what it leaves if it is killed meanwhile. A place may have other files.
var ownKey = regexp.MustCompile(`^` + shardsPrefix + `\d+/\.?[A-Z2-7]{26,}-[^/]+$`)

var errOtherRun = errors.New("another backup is running, or was killed less than a day ago")

func (j *Job) announce(ctx context.Context) error {
	j.marker = markersPrefix + time.Now().UTC().Format(timeLayout) + "-" + rand.Text()
	return j.To.Put(ctx, j.marker, strings.NewReader("\n"), 1)
}

func (j *Job) withdraw(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	if err := j.To.Remove(ctx, j.marker); err != nil {
		j.Logger.Warn("cannot remove this run's marker, so no older backup will be deleted for a day", "key", j.marker, "err", err)
	}
}

// otherRuns returns their markers. It fails if this run has been taken for dead.
func (j *Job) otherRuns(ctx context.Context) ([]string, error) {
	markers, err := j.To.List(ctx, markersPrefix)
	if _, announced := markers[j.marker]; err == nil && !announced {
		err = errors.New("a later run has taken this one for dead")
	}
	delete(markers, j.marker)
	return slices.Sorted(maps.Keys(markers)), err
}

// checkAlone removes the markers of dead runs, and fails if there is any other.
func (j *Job) checkAlone(ctx context.Context) error {
	others, err := j.otherRuns(ctx)
	for _, key := range others {
		text, _, _ := strings.Cut(strings.TrimPrefix(key, markersPrefix), "-")
		if began, _ := time.Parse(timeLayout, text); time.Since(began).Abs() < markerLife {
			return fmt.Errorf("%w; if it is dead, you may remove %s", errOtherRun, key)
		}
		err = errors.Join(err, j.To.Remove(ctx, key))
	}
	return err
}

// prune deletes all but the newest backups, and the files that none of those has. It returns how many backups it deleted.
func (j *Job) prune(ctx context.Context) (int, error) {
	unused, err := j.To.List(ctx, shardsPrefix) // first, so that it has no file of a run that begins later
	if err == nil {
		err = j.checkAlone(ctx)
	}
	if err != nil {
		return 0, err
	}
	names, err := List(ctx, j.To)
	if err != nil {
		return 0, err
	}
	old := max(0, len(names)-j.Keep)
	for i, name := range names[old:] {
		c, err := Load(ctx, j.To, name)
		if err == nil && old+i == len(names)-1 {
			err = c.checkPresent(ctx, j.To)
		}
		if err != nil {
			return 0, err
		}
		for _, f := range c.files() {
			delete(unused, f.Key)
		}
	}
	if err := j.checkAlone(ctx); err != nil { // A later run may have seen a backup that is not the newest in names.
		return 0, err
	}
	var doomed []string // catalogues first, so that none outlives its files
	for _, name := range names[:old] {
		doomed = append(doomed, cataloguesPrefix+name+catalogueSuffix)
	}
	maps.DeleteFunc(unused, func(key string, _ int64) bool { return !ownKey.MatchString(key) })
	for _, key := range slices.AppendSeq(doomed, maps.Keys(unused)) {
		if err := j.To.Remove(ctx, key); err != nil {
			return 0, err
		}
	}
	return old, nil
}
