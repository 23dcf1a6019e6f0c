package main

import (
	"cmp"
	"errors"
	"os"
	"reflect"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// followTopology adopts the topology file if it has changed since it was last seen.
func (n *node) followTopology(s *service, seen os.FileInfo) os.FileInfo {
	info, err := os.Stat(n.topology)
	if err != nil || seen != nil && os.SameFile(info, seen) && info.ModTime().Equal(seen.ModTime()) && info.Size() == seen.Size() {
		return seen
	}
	if err := n.reloadTopology(s); err != nil {
		n.log.Error("keeping the topology in use", "version", n.current.Load().Version, "err", err)
		if errors.As(err, new(*os.PathError)) {
			return seen // What could not be read has not been seen.
		}
	}
	return info
}

func (n *node) reloadTopology(s *service) error {
	next, err := topology.Load(n.topology)
	if err != nil {
		return err
	}
	switch old := n.current.Load(); {
	case reflect.DeepEqual(next, old):
		return nil
	case next.Cluster != old.Cluster:
		return errors.New("the file changes the cluster's name, which is fixed")
	case next.Version <= old.Version:
		return errors.New("the file has changed, but its version has not risen")
	}
	if err := cmp.Or(next.CheckShardsAfter(n.current.Load()), n.checkRoomFor(next)); err != nil {
		return err
	}
	n.peers.SetTopology(next)
	if err := s.setTopology(next); err != nil {
		return err
	}
	n.current.Store(next)
	n.log.Info("following a new topology", "version", next.Version)
	return nil
}
