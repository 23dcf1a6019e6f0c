package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	identityFile  = "identity.json"
	samplesPrefix = "shard-"
)

// An identity ties a data folder to one store of one cluster. Series are spread
// by the number of shards that the cluster was made with, so that is part of it.
type identity struct {
	version.Mark
	Cluster string `json:"cluster"`
	Node    string `json:"node"`
	Shards  int    `json:"shards"`
}

// A checkedIdentity is the file. Its checksum holds for later versions too.
type checkedIdentity struct {
	Identity json.RawMessage `json:"identity"`
	CRC      uint32          `json:"crc"`
}

func identify(t *topology.Topology, name string) (identity, error) {
	if node, ok := t.Node(name); !ok || node.Role != topology.Store {
		return identity{}, fmt.Errorf("the topology has no store named %q: add it there, or correct the name", name)
	}
	return identity{Mark: version.Oldest.Mark(), Cluster: t.Cluster, Node: name, Shards: t.FirstShards()}, nil
}

// RaftDir is the folder of a store's log.
func RaftDir(dir string) string { return filepath.Join(dir, "raft") }

// SamplesDir is the folder of one shard's samples.
func SamplesDir(dir string, id int) string { return filepath.Join(dir, fmt.Sprint(samplesPrefix, id)) }

// Init founds the data folder of one store of a new cluster. It is the only way
// to start a shard: a store that finds its folder empty waits for its peers.
func Init(dir string, t *topology.Topology, name string) error {
	id, err := identify(t, name)
	if err != nil {
		return err
	}
	if t.Version > 1 {
		return fmt.Errorf("the topology is at version %d, so its cluster may be running, and new shards would displace its data: "+
			"start %s on an empty folder, without init; or, if no store of the cluster has ever run, set the version to 1", t.Version, name)
	}
	if len(t.Splits) > 0 {
		return errors.New("a new cluster has no splits: take them out of the topology")
	}
	if err := checkNotFounded(dir); err != nil {
		return err
	}
	if err := checkNoSamples(dir); err != nil {
		return err
	}
	id.Mark = version.Newest.Mark()
	if err := id.found(dir, t); err != nil {
		return errors.Join(err, undoInit(dir))
	}
	return nil
}

// undoInit removes what a failed Init has made, so that it can be run again. The folder had none of it before.
func undoInit(dir string) error {
	made, err := samplesDirs(dir)
	for _, path := range slices.Concat([]string{RaftDir(dir)}, made, []string{filepath.Join(dir, identityFile)}) {
		if _, notLink := os.Readlink(path); notLink != nil { // A link that leads nowhere is the operator's.
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func (id identity) found(dir string, t *topology.Topology) error {
	if err := id.save(dir); err != nil {
		return err
	}
	for _, held := range t.ShardsOn(id.Node) {
		if err := shard.Found(SamplesDir(dir, held)); err != nil {
			return err
		}
	}
	return replica.Found(RaftDir(dir), id.Node, t.Shards)
}

func checkNotFounded(dir string) error {
	for _, path := range []string{filepath.Join(dir, identityFile), RaftDir(dir)} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s is already a store's data folder: start that store, or choose an empty folder", dir)
		}
	}
	return nil
}

// checkNoSamples refuses a folder in which a shard would begin with other contents than on its peers.
func checkNoSamples(dir string) error {
	paths, err := samplesDirs(dir)
	if len(paths) > 0 {
		return fmt.Errorf("%s holds %s, as from a `fanout restore` that did not finish: run that again, or choose an empty folder", dir, filepath.Base(paths[0]))
	}
	return err
}

// samplesDirs returns the folders of all the shards in a data folder.
func samplesDirs(dir string) (paths []string, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if strings.HasPrefix(file.Name(), samplesPrefix) {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, nil
}

// HasLaterShards reports whether a data folder has a shard that a topology lacks.
func HasLaterShards(dir string, t *topology.Topology) bool {
	paths, _ := samplesDirs(dir) // Open reports the error.
	return slices.ContainsFunc(paths, func(path string) bool {
		id, err := strconv.Atoi(strings.TrimPrefix(filepath.Base(path), samplesPrefix))
		return err == nil && id >= len(t.Shards)
	})
}

// Seed gives a shard its history, between Init and the store's first start. It
// hard-links the files in built, which a samples.Builder has finished at
// shard.Founding. Every replica of the shard must be given the same.
func Seed(dir string, id int, built string) error { return LinkSamples(built, SamplesDir(dir, id)) }

// LinkSamples replaces the folder target by hard links to the files in built.
func LinkSamples(built, target string) error {
	files, err := os.ReadDir(built)
	if err != nil {
		return err
	}
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if err := os.Mkdir(target, 0o755); err != nil {
		return err
	}
	for _, file := range files {
		if err := os.Link(filepath.Join(built, file.Name()), filepath.Join(target, file.Name())); err != nil {
			return err
		}
	}
	return errors.Join(fsync.Path(target), fsync.Path(filepath.Dir(target)))
}

// claim checks that dir is this store's, or makes it so if it is nobody's. It gives id the folder's version.
func (id *identity) claim(dir string, now time.Time, logger *slog.Logger) error {
	path := filepath.Join(dir, identityFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(RaftDir(dir)); err == nil { // and nothing says whose log it is
			folders, err := samplesDirs(dir)
			if err != nil {
				return err
			}
			path, err := id.moveAside(dir, "unidentified", now, append(folders, RaftDir(dir))...) // the log last, so that a crash ends here again
			if err != nil {
				return fmt.Errorf("%s holds a log but no %s, and cannot be set aside: %w", dir, identityFile, err)
			}
			logger.Error("the data folder has lost its "+identityFile+", so its contents have been set aside; the shards will be copied from their peers", "keptIn", path)
		}
		return id.save(dir)
	}
	if err != nil {
		return err
	}
	var found identity
	var file checkedIdentity
	if json.Unmarshal(text, &file) != nil || crc32.ChecksumIEEE(file.Identity) != file.CRC || json.Unmarshal(file.Identity, &found) != nil {
		// The file only guards against a mix-up, and must not stop a store that can heal.
		return id.save(dir)
	}
	if err := found.Mark.Check(dir); err != nil {
		return err
	}
	id.Mark = found.Mark
	switch {
	case found.Cluster != id.Cluster:
		return fmt.Errorf("%s belongs to another cluster (%s, not %s): use that cluster's topology, or an empty folder", dir, found.Cluster, id.Cluster)
	case found.Node != id.Node:
		return fmt.Errorf("%s belongs to %s, not to %s: use that name, or an empty folder", dir, found.Node, id.Node)
	case found.Shards != id.Shards:
		return topology.ErrFirstShards(found.Shards, id.Shards)
	}
	return nil
}

func (id identity) save(dir string) error {
	text, err := json.Marshal(id)
	if err == nil {
		text, err = json.Marshal(checkedIdentity{text, crc32.ChecksumIEEE(text)})
	}
	if err != nil {
		return err
	}
	if err := fsync.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(dir, identityFile), append(text, '\n'), 0o644); err != nil {
		return err
	}
	return errors.Join(fsync.Path(dir), fsync.Entry(dir))
}
