package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store/bucket"
)

const (
	// formatOffset plus the cluster version of a backup's files is the format of its catalogue.
	formatOffset = 1

	cataloguesPrefix, catalogueSuffix = "backups/", ".json"
	shardsPrefix                      = "shards/"
)

// timeLayout is that of names, which so sort by time.
const timeLayout = "20060102T150405.000Z"

// plainName and plainKey match what cannot lead out of a folder.
var (
	plainName = regexp.MustCompile(`^\w[\w.-]*$`)
	plainKey  = regexp.MustCompile(`^` + shardsPrefix + `\d+/\w[\w.-]*$`)
)

var errDamaged = errors.New("the backup is damaged")

// A Catalogue describes one backup.
type Catalogue struct {
	Format     int
	Prerelease int `json:",omitempty"` // see version.Mark
	Cluster    string
	Complete   time.Time        // it has every write that was acknowledged before then
	Shards     []Shard          // by number; zero for one that had yet to split off
	Splits     []topology.Split `json:",omitempty"` // make the last of the Shards, as in a topology

	name string
}

// A Shard is a snapshot of one replica.
type Shard struct {
	Store string
	Root  uint64 `json:",string"` // see api.ShardPoint
	Base  []byte
	Files []File
	// Objects are copies of those in the cluster's bucket that the files need. Their names are their keys there.
	Objects []File `json:",omitempty"`

	// These are known only while the backup is made.
	mark     version.Mark
	children []int
}

// A File has its Name in a shard's folder, and its Key in a Place.
type File struct {
	Name, Key string
	Size      int64
	SHA256    string
}

// A checkedCatalogue is the file.
type checkedCatalogue struct {
	Catalogue json.RawMessage
	SHA256    string
}

func checksum(b []byte) string { return fmt.Sprintf("%x", sha256.Sum256(b)) }

// Name names the backup. Names sort in the order in which the backups were begun.
func (c *Catalogue) Name() string { return c.name }

// nameAfter names a backup by its time, unless a wrong clock would then put it before an earlier one.
func nameAfter(earlier []string, t time.Time) string {
	for _, name := range earlier {
		if last, _ := time.Parse(timeLayout, name); t.Before(last.Add(time.Millisecond)) {
			t = last.Add(time.Millisecond)
		}
	}
	return t.UTC().Format(timeLayout)
}

// checkContinuedBy fails unless a point is of the same cluster. A cluster's name outlasts a second `fanout init`, after
// which the earlier backups may be all that is left of its samples.
func (c *Catalogue) checkContinuedBy(p api.BackupPoint) error {
	switch {
	case c.Cluster != p.Cluster:
		return fmt.Errorf("another cluster (%s, not %s)", c.Cluster, p.Cluster)
	case !slices.EqualFunc(c.Shards[:c.firstShards()], p.Shards[:len(p.Shards)-len(p.Splits)], func(s Shard, p api.ShardPoint) bool { return s.Root == p.Root }):
		return errors.New("another cluster of the same name, as from before a second `fanout init`")
	}
	return nil
}

// Size is the bytes of all its files.
func (c *Catalogue) Size() (size int64) {
	for _, f := range c.files() {
		size += f.Size
	}
	return size
}

func (c *Catalogue) files() (all []File) {
	for _, s := range c.Shards {
		all = append(all, s.Files...)
	}
	return append(all, c.Objects()...)
}

func (c *Catalogue) leadsOutside() bool {
	return slices.ContainsFunc(c.files(), func(f File) bool { return !plainKey.MatchString(f.Key) }) || slices.ContainsFunc(c.Shards, func(s Shard) bool {
		return slices.ContainsFunc(s.Files, func(f File) bool { return !plainName.MatchString(f.Name) }) ||
			slices.ContainsFunc(s.Objects, func(f File) bool { return !bucket.IsKey(f.Name) })
	})
}

func (c *Catalogue) save(ctx context.Context, to place.Place) error {
	text, err := json.Marshal(c)
	if err == nil {
		text, err = json.Marshal(checkedCatalogue{text, checksum(text)})
	}
	if err != nil {
		return err
	}
	return to.Put(ctx, cataloguesPrefix+c.Name()+catalogueSuffix, bytes.NewReader(text), int64(len(text)))
}

// List returns the names of the backups in a place, oldest first.
func List(ctx context.Context, in place.Place) (names []string, err error) {
	keys, err := in.List(ctx, cataloguesPrefix)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		name, ok := strings.CutSuffix(strings.TrimPrefix(key, cataloguesPrefix), catalogueSuffix)
		if _, err := time.Parse(timeLayout, name); ok && err == nil {
			names = append(names, name)
		}
	}
	return names, err
}

// Load reads the catalogue of the backup that has a name, or of the newest if name is empty.
func Load(ctx context.Context, from place.Place, name string) (*Catalogue, error) {
	switch names, err := List(ctx, from); {
	case err != nil:
		return nil, err
	case len(names) == 0:
		return nil, fmt.Errorf("%s has no complete backup: check the place, or run an interrupted backup again", from)
	case name == "":
		name = names[len(names)-1]
	case !slices.Contains(names, name):
		return nil, fmt.Errorf("%s has no backup named %s, only %s", from, name, strings.Join(names, ", "))
	}
	var text bytes.Buffer
	if err := from.Get(ctx, cataloguesPrefix+name+catalogueSuffix, &text); err != nil {
		return nil, err
	}
	file, c := checkedCatalogue{}, &Catalogue{name: name}
	switch {
	case json.Unmarshal(text.Bytes(), &file) != nil || checksum(file.Catalogue) != file.SHA256 || json.Unmarshal(file.Catalogue, c) != nil:
		return nil, fmt.Errorf("%w: the catalogue of %s fails its checksum", errDamaged, name)
	case c.Format < formatOffset+int(version.V1):
		return nil, fmt.Errorf("backup %s is from before the first release: restore it with the build that made it, and copy the samples with `fanout import`", name)
	case c.leadsOutside():
		return nil, fmt.Errorf("%w: the catalogue of %s names a file outside its folder", errDamaged, name)
	}
	if _, err := c.layout().Ranges(); err != nil {
		return nil, fmt.Errorf("%w: the catalogue of %s: %w", errDamaged, name, err)
	}
	if err := c.mark().Check("backup " + name); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Catalogue) mark() version.Mark {
	return version.Mark{Version: version.Cluster(c.Format - formatOffset), Prerelease: c.Prerelease}
}

// takeMark gives the catalogue the version of its newest shard. So until an upgrade is finished, the release before can restore the backup.
func (c *Catalogue) takeMark() {
	newest := version.V1.Mark()
	for _, s := range c.Shards {
		if s.mark.Version > newest.Version {
			newest = s.mark
		}
	}
	c.Format, c.Prerelease = formatOffset+int(newest.Version), newest.Prerelease
}

// checkPresent finds files that are missing or cut short, without reading any.
func (c *Catalogue) checkPresent(ctx context.Context, in place.Place) error {
	sizes, err := in.List(ctx, shardsPrefix)
	if err != nil {
		return err
	}
	for _, f := range c.files() {
		if size, ok := sizes[f.Key]; !ok || size != f.Size {
			return fmt.Errorf("%w: %s is missing, or has the wrong size", errDamaged, f.Key)
		}
	}
	return nil
}

// copyTo reads a file, and checks it.
func (f File) copyTo(ctx context.Context, w io.Writer, from place.Place) error {
	hash := sha256.New()
	if err := from.Get(ctx, f.Key, io.MultiWriter(w, hash)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != f.SHA256 {
		return fmt.Errorf("%w: %s fails its checksum", errDamaged, f.Key)
	}
	return nil
}
