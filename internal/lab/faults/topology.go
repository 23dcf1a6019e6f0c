package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
)

func (c *cluster) topologyPath() string { return filepath.Join(c.Dir, launch.TopologyFile) }

// topologyOf is the file that a node reads: a link to topologyPath, unless edits are withheld from it.
func (c *cluster) topologyOf(name string) string { return filepath.Join(c.Dir, name+".yaml") }

func (c *cluster) shareTopology(names []string) (err error) {
	for _, name := range names {
		path := c.topologyOf(name)
		err = errors.Join(err, os.Symlink(launch.TopologyFile, path+".new"), os.Rename(path+".new", path))
	}
	return err
}

func (c *cluster) withholdTopology(names []string) (err error) {
	for _, name := range names {
		path := c.topologyOf(name)
		err = errors.Join(err, c.Save(path+".new"), os.Rename(path+".new", path))
	}
	return err
}

// newStore returns the name of the nth store to be added, and the flag of edit that adds it.
func (c *cluster) newStore(nth, zone int) (name, flag string, err error) {
	name = fmt.Sprint("store-", stores+nth)
	http, rpc, err := c.claim()
	return name, fmt.Sprintf("--add=%s,%c,%s,%s", name, 'a'+zone, http, rpc), errors.Join(err, c.shareTopology([]string{name}))
}

// edit runs `fanout rebalance`.
func (c *cluster) edit(flags ...string) error {
	if err := run(append([]string{c.Program, "rebalance", "--topology", c.topologyPath()}, flags...)...); err != nil {
		return err
	}
	next, err := topology.Load(c.topologyPath())
	if err == nil {
		c.Topology = next
	}
	return err
}
