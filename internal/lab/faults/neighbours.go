package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// sickNeighbours harms the zone that each query node prefers. On loopback a sick store that still answers calls
// is first only by chance, and a hedge beats it unless it has all shards. Between machines it is first every time.
func (t *trial) sickNeighbours(hold time.Duration) error {
	if err := t.spaceZones(); err != nil {
		return err
	}
	for zone := range queries {
		near := t.zone(zone)
		if err := t.wound(named("syncs hang on %v", near), max(hold/2, 15*time.Second), t.tamper(near, "fsync,fdatasync", forEver)); err != nil {
			return err
		}
		t.sleep(calm) // for the lead to return
	}
	names, err := t.leaders()
	if err != nil {
		return err
	}
	// Unlike those of stutter, these turns are long enough to keep the lead.
	return t.stuttering(names, 1100*time.Millisecond, 10*time.Millisecond, func() error { t.sleep(hold); return nil })
}

// spaceZones restarts the query nodes with a longer way to the stores of other zones.
func (t *trial) spaceZones() error {
	for _, query := range t.WithRole(topology.Query) {
		seen := *t.Topology
		seen.Nodes = slices.Clone(seen.Nodes)
		for i, n := range seen.Nodes {
			if n.Role != topology.Store || n.Zone == query.Zone {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			t.undo, seen.Nodes[i].RPC = append(t.undo, listener.Close), listener.Addr().String()
			go relay(listener, n.RPC)
		}
		path := t.topologyOf(query.Name)
		if err := errors.Join(seen.Save(path+".new"), os.Rename(path+".new", path)); err != nil {
			return err
		}
	}
	return t.enable()
}

// relay passes connections on until the listener is closed, and delays what their diallers send.
func relay(listener net.Listener, to string) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer in.Close()
			out, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			go func() {
				defer out.Close()
				_, _ = io.Copy(out, distant{in})
			}()
			_, _ = io.Copy(in, out)
		}()
	}
}

type distant struct{ io.Reader }

func (d distant) Read(b []byte) (int, error) {
	defer time.Sleep(5 * time.Millisecond)
	return d.Reader.Read(b)
}
