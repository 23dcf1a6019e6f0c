package spread

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/spread/spreadpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/test/known"
)

// A fleet is Keepers on a network in memory. A node's address is its name.
type fleet struct {
	t       *testing.T
	network transporttest.Network
	first   *topology.Topology
	issued  string // the folder of the credentials, if there are any
	keepers []*Keeper
}

func inFleet(t *testing.T, stores int, secure bool, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		first, err := topology.New(stores, 2)
		require.NoError(t, err)
		for i := range first.Nodes {
			first.Nodes[i].RPC = first.Nodes[i].Name + ":1"
		}
		f := &fleet{t: t, first: first}
		if secure {
			f.issued = f.issue(first)
		}
		for _, n := range first.Nodes {
			f.start(n)
		}
		test(t, f)
	})
}

func (f *fleet) issue(t *topology.Topology) string {
	dir := f.t.TempDir()
	_, err := certs.Issue(dir, t)
	require.NoError(f.t, err)
	return dir
}

func (f *fleet) identity(n topology.Node) transport.Identity {
	id := transport.Identity{Cluster: f.first.Cluster, Node: n.Name, Role: n.Role, Version: new(version.InForce)}
	if f.issued != "" {
		id.Credentials = certs.FileIn(f.issued, n.Name)
	}
	return id
}

func (f *fleet) start(n topology.Node) {
	id, fine := f.identity(n), func(*topology.Topology) error { return nil }
	peers, server := transport.NewPeers(id, f.first), transport.NewServer(id)
	peers.Dial = f.network.Dial
	k := New(Config{Name: n.Name, Dir: f.t.TempDir(), Credentials: id.Credentials, Topology: f.first, Check: fine, Adopt: fine, Peers: peers, Logger: slog.New(slog.DiscardHandler)})
	k.Serve(server)
	go server.Serve(f.network.Listen(n.RPC))
	f.t.Cleanup(server.Close)
	f.t.Cleanup(peers.Close)
	f.keepers = append(f.keepers, k)
}

// next returns a second version, in which the first node has another HTTP port.
func (f *fleet) next(port int) *topology.Topology {
	nodes := slices.Clone(f.first.Nodes)
	nodes[0].HTTP = fmt.Sprint("host:", port)
	return f.first.WithNodes(nodes)
}

func (f *fleet) propose(t *topology.Topology) []byte {
	authority := ""
	if f.issued != "" {
		authority = certs.AuthorityIn(f.issued)
	}
	request, err := Propose(t, authority)
	require.NoError(f.t, err)
	return request
}

func (f *fleet) join(id transport.Identity, address string) (*Document, error) {
	peers := transport.NewPeers(id, new(topology.Topology))
	defer peers.Close()
	peers.Dial = f.network.Dial
	return Join(f.t.Context(), peers, id.Credentials, address)
}

// having counts the nodes that go by t.
func (f *fleet) having(t *topology.Topology) (n int) {
	digest := t.Digest()
	for _, k := range f.keepers {
		k.mu.Lock()
		if bytes.Equal(k.digest, digest) {
			n++
		}
		k.mu.Unlock()
	}
	return n
}

func TestOnlyTheAuthorityCanChangeTheTopology(t *testing.T) {
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		next := f.next(1)
		proposed, err := unpack(f.propose(next))
		require.NoError(t, err)
		signed := proposed.Text
		nodeFile := string(certs.FileIn(f.issued, "store-0"))
		pair, err := tls.LoadX509KeyPair(nodeFile, nodeFile)
		require.NoError(t, err)
		byNode, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(purpose), next.Text()...), crypto.SHA256)
		require.NoError(t, err)
		request, err := Propose(next, certs.AuthorityIn(f.issue(f.first)))
		require.NoError(t, err)
		byAnother, err := unpack(request)
		require.NoError(t, err)

		for name, text := range map[string][]byte{
			"unsigned":             next.Text(),
			"by a node":            fmt.Appendf(next.Text(), "%s%s\n", signatureLine, base64.StdEncoding.EncodeToString(byNode)),
			"by another authority": byAnother.Text,
			"edited":               bytes.Replace(signed, []byte("host:1"), []byte("host:2"), 1),
			"added to":             append(slices.Clip(signed), "splits: []\n"...),
		} {
			_, err := f.keepers[3].HandOver(t.Context(), pack(text))
			require.ErrorContains(t, err, "sign", name)
			require.ErrorContains(t, f.keepers[1].consider(pack(text)), "sign", "%s, pushed by a peer", name)
			require.ErrorContains(t, f.keepers[1].learn(&spreadpb.Answer{Version: 2, Text: text}), "sign", "%s, fetched from a peer", name)
		}
		require.Equal(t, 5, f.having(f.first))

		outcome, err := f.keepers[3].HandOver(t.Context(), pack(signed))
		require.NoError(t, err)
		require.Equal(t, Outcome{Version: 2, Taken: 5}, outcome)
		require.ErrorContains(t, f.keepers[1].consider(f.propose(f.first)), "older than version 2", "a signature does not bring an old version back")
		require.Equal(t, 5, f.having(next))
	})
}

func TestOneRefusalChangesNothingAnywhere(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		f.keepers[1].config.Check = func(next *topology.Topology) error {
			if next.Nodes[0].HTTP == "host:1" {
				return errors.New("no room")
			}
			return nil
		}
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(f.next(1)))
		require.ErrorContains(t, err, "store-1 says: no room")
		require.Equal(t, 5, f.having(f.first))

		_, err = f.keepers[4].HandOver(t.Context(), f.propose(f.next(2)))
		require.NoError(t, err, "the version is free again at once")
		require.Equal(t, 5, f.having(f.next(2)))
	})
}

func TestOfTwoHandOversAtOnceAtMostOneSucceeds(t *testing.T) {
	for range 20 {
		inFleet(t, 6, false, func(t *testing.T, f *fleet) {
			var errs [2]error
			var both sync.WaitGroup
			for i := range errs {
				request := f.propose(f.next(i + 1))
				both.Go(func() { _, errs[i] = f.keepers[6+i].HandOver(t.Context(), request) })
			}
			both.Wait()
			for i, err := range errs {
				if err == nil {
					require.Equal(t, 8, f.having(f.next(i+1)))
				} else {
					require.Regexp(t, "is being handed over|two different topologies have version 2", err)
					require.Zero(t, f.having(f.next(i+1)))
				}
			}
		})
	}
}

// Each side of a partition would otherwise give the same shard's number to other hashes, which no later version could mend.
func TestOnlyAMajorityOfTheStoresTakesNewSplits(t *testing.T) {
	inFleet(t, 6, false, func(t *testing.T, f *fleet) {
		split, err := f.first.SplitTo(len(f.first.Shards) + 1)
		require.NoError(t, err)
		for _, k := range f.keepers[:3] {
			k.stopped = true
		}
		_, err = f.keepers[6].HandOver(t.Context(), f.propose(split))
		require.ErrorContains(t, err, "only 3 of the 6 stores")
		require.Equal(t, 8, f.having(f.first))

		moved := f.next(1)
		_, err = f.keepers[6].HandOver(t.Context(), f.propose(moved))
		require.NoError(t, err, "any other change needs no majority")

		f.keepers[0].stopped = false
		split, err = moved.SplitTo(len(f.first.Shards) + 1)
		require.NoError(t, err)
		_, err = f.keepers[6].HandOver(t.Context(), f.propose(split))
		require.NoError(t, err)
		require.Equal(t, 6, f.having(split))
	})
}

// The node that leads a hand-over is cut off between its phases, with some stores that have made the splits.
func TestAPromiseOfSplitsDoesNotLapse(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		one, other := f.rivalSplits()
		require.NoError(t, f.keepers[0].consider(f.propose(one)))
		time.Sleep(10 * promiseLasts)
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(f.next(1)))
		require.NoError(t, err)
		one.Version, other.Version = 3, 3
		f.keepers[4].stopped = true
		f.keepers[0].promises = New(f.keepers[0].config).promises // nor does a restart end it
		_, err = f.keepers[3].HandOver(t.Context(), f.propose(other))
		require.ErrorContains(t, err, "store-0 says: it has agreed to the splits of another version 2")
		_, err = f.keepers[3].HandOver(t.Context(), f.propose(one))
		require.NoError(t, err)
	})
}

func TestOtherSplitsMayFollowAHandOverThatNoNodeHasTaken(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		one, other := f.rivalSplits()
		for _, k := range f.keepers {
			require.NoError(t, k.consider(f.propose(one)))
		}
		time.Sleep(promiseLasts)
		other.Nodes = append(slices.Clip(other.Nodes), topology.Node{Name: "not-started", Role: topology.Store, RPC: "nowhere:1"})
		require.ErrorIs(t, f.keepers[1].consider(f.propose(other)), errRivalled)
		require.NoError(t, f.keepers[1].consider(f.propose(one)), "a refusal to a leader of 0.2.0 is no promise")
		time.Sleep(promiseLasts)
		require.ErrorIs(t, f.keepers[0].consider(packProposal(&spreadpb.Proposal{Text: other.Text(), WeighsRivals: true})), errRivalled)
		require.ErrorContains(t, f.keepers[0].learn(&spreadpb.Answer{Text: one.Text()}), "has since agreed", "from a node that only the first lists")
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(other))
		require.NoError(t, err)
		require.Equal(t, 5, f.having(other))
	})
}

func (f *fleet) rivalSplits() (one, other *topology.Topology) {
	one, err := f.first.SplitTo(4)
	require.NoError(f.t, err)
	other, err = f.first.SplitTo(4)
	require.NoError(f.t, err)
	other.Splits[0].From++
	return one, other
}

func TestStoresFollowAFileWithNewStoresAfterTheQueryNodes(t *testing.T) {
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		grown := f.first.WithNodes(append(slices.Clone(f.first.Nodes), topology.Node{Name: "new", Role: topology.Store}))
		require.False(t, f.keepers[0].PutsOff(t.Context(), f.next(1)), "it adds no store")
		require.True(t, f.keepers[0].PutsOff(t.Context(), grown))
		moved := grown.WithNodes(grown.Nodes)
		moved.Shards[0] = []string{"new"}
		require.True(t, f.keepers[2].PutsOff(t.Context(), moved))
		f.keepers[2].config.Peers.Dial = new(transporttest.Network).Dial // The query nodes fall silent.
		time.Sleep(shortCopyTime)
		require.False(t, f.keepers[0].PutsOff(t.Context(), grown))
		require.True(t, f.keepers[2].PutsOff(t.Context(), moved))
		time.Sleep(copyTime - shortCopyTime)
		require.False(t, f.keepers[2].PutsOff(t.Context(), moved))
		for _, query := range f.keepers[3:] {
			require.True(t, f.keepers[1].PutsOff(t.Context(), grown))
			require.False(t, query.PutsOff(t.Context(), grown))
			require.NoError(t, query.FollowFile(grown))
		}
		require.False(t, f.keepers[1].PutsOff(t.Context(), grown))
	})
}

// waitsLongFor reports whether a store still waits for the query nodes after twice the copyTime, once an edited file gives a shard to a new store alone.
func waitsLongFor(t *testing.T, edit func(*topology.Topology)) (waits bool) {
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		moved := f.first.WithNodes(append(slices.Clone(f.first.Nodes), topology.Node{Name: "new", Role: topology.Store}))
		moved.Shards[0] = []string{"new"}
		edit(moved)
		for range 5 {
			waits = f.keepers[0].PutsOff(t.Context(), moved)
			time.Sleep(copyTime / 2)
		}
	})
	return waits
}

func TestGrowthTakesNoShardFromAQueryNodeInReach(t *testing.T) {
	require.True(t, waitsLongFor(t, func(*topology.Topology) {}))
	require.False(t, waitsLongFor(t, func(next *topology.Topology) { next.Nodes = next.WithRole(topology.Store) }), "they will never get a file that drops them")
}

func TestARetirementTakesNoShardFromAQueryNodeInReach(t *testing.T) {
	require.True(t, waitsLongFor(t, func(next *topology.Topology) { next.Nodes[1].Retired = true }))
}

func TestTheRetirementOfADeadStoreWaitsForAQueryNodeOnlyAWhile(t *testing.T) {
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		f.keepers[0].current.Nodes[1].RPC = "nowhere:1"
		moved := f.first.WithNodes(append(slices.Clone(f.first.Nodes), topology.Node{Name: "new", Role: topology.Store}))
		moved.Shards[0], moved.Nodes[1].Retired = []string{"new"}, true
		require.True(t, f.keepers[0].PutsOff(t.Context(), moved))
		time.Sleep(copyTime)
		require.False(t, f.keepers[0].PutsOff(t.Context(), moved))
	})
}

func TestKnownANodeWithoutAFileGetsAVersionThatWasCopied(t *testing.T) {
	var having int
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		for _, k := range f.keepers[1:] {
			require.NoError(t, k.FollowFile(f.next(1)))
		}
		_, _ = f.keepers[0].catchUp(t.Context())
		having = f.having(f.next(1))
	})
	known.Bug(t, "K45", func(t known.T) { require.Equal(t, 5, having) })
}

func TestAPromiseLapses(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		require.NoError(t, f.keepers[0].consider(f.propose(f.next(1))))
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(f.next(2)))
		require.ErrorContains(t, err, "store-0 says: another topology, of version 2, is being handed over")
		time.Sleep(promiseLasts)
		_, err = f.keepers[3].HandOver(t.Context(), f.propose(f.next(2)))
		require.NoError(t, err)
	})
}

// The node that leads a hand-over may die when only one other has taken it.
func TestATopologySpreadsFromASingleNode(t *testing.T) {
	inFleet(t, 30, false, func(t *testing.T, f *fleet) {
		for _, k := range f.keepers {
			go k.Run(t.Context())
			time.Sleep(askEvery / time.Duration(len(f.keepers)))
		}
		time.Sleep(askEvery)
		require.NoError(t, f.keepers[0].learn(&spreadpb.Answer{Text: f.next(1).Text()}))
		began := time.Now()
		for f.having(f.next(1)) < len(f.keepers) {
			require.Less(t, time.Since(began), 40*askEvery)
			time.Sleep(time.Second)
		}
		t.Log(time.Since(began))
	})
}

func TestAFileDoesNotSpreadAndASecondOfOneVersionIsNamed(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		for _, k := range f.keepers[1:] {
			require.NoError(t, k.FollowFile(f.next(1)))
		}
		answered, problem := f.keepers[0].catchUp(t.Context())
		require.True(t, answered)
		require.NoError(t, problem)
		require.Equal(t, 1, f.having(f.first))
		_, err := f.join(f.identity(f.first.Nodes[0]), "store-1:1")
		require.ErrorIs(t, err, errFromFile)

		require.NoError(t, f.keepers[0].FollowFile(f.next(2)))
		_, problem = f.keepers[0].catchUp(t.Context())
		require.ErrorContains(t, problem, "two different topologies have version 2")
		_, err = f.keepers[3].HandOver(t.Context(), f.propose(f.next(1)))
		require.ErrorContains(t, err, "store-0 says: two different topologies have version 2")
	})
}

func TestANodeWhoseDiskRefusesGoesOnAndSavesLater(t *testing.T) {
	inFleet(t, 3, false, func(t *testing.T, f *fleet) {
		dir := f.keepers[0].config.Dir
		require.NoError(t, os.Remove(dir))
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(f.next(1)))
		require.NoError(t, err)
		require.Equal(t, 5, f.having(f.next(1)))
		_, problem := f.keepers[0].catchUp(t.Context())
		require.ErrorContains(t, problem, "version 2 cannot be saved")

		require.NoError(t, os.Mkdir(dir, 0o755))
		_, problem = f.keepers[0].catchUp(t.Context())
		require.NoError(t, problem)
		saved, err := Saved(dir)
		require.NoError(t, err)
		require.Equal(t, f.next(1).Digest(), saved.Digest())
	})
}

func TestSavingNeverTouchesTheLastCopyAndADamagedOneIsNotUsed(t *testing.T) {
	first, err := topology.New(3, 1)
	require.NoError(t, err)
	dir, before := t.TempDir(), t.TempDir()
	require.NoError(t, (&Document{first, first.Text()}).saveIn(dir))
	// The link is the file that a crash before the rename would leave.
	require.NoError(t, os.Link(SavedIn(dir), SavedIn(before)))
	second := first.WithNodes(first.Nodes)
	require.NoError(t, (&Document{second, second.Text()}).saveIn(dir))
	for folder, want := range map[string]*topology.Topology{before: first, dir: second} {
		saved, err := Saved(folder)
		require.NoError(t, err)
		require.Equal(t, want.Digest(), saved.Digest())
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	require.Equal(t, []string{SavedIn(dir)}, files)

	whole, err := os.ReadFile(SavedIn(dir))
	require.NoError(t, err)
	for length := len(whole) - 1; length >= 0; length-- {
		require.NoError(t, os.Truncate(SavedIn(dir), int64(length)))
		_, err := Saved(dir)
		require.ErrorContains(t, err, "fails its checksum")
	}
}

func TestJoinTakesAnyNodeOfItsOwnClusterOnly(t *testing.T) {
	inFleet(t, 3, true, func(t *testing.T, f *fleet) {
		_, err := f.keepers[3].HandOver(t.Context(), f.propose(f.first))
		require.NoError(t, err)
		id := f.identity(f.first.Nodes[0])
		for _, address := range []string{"store-1:1", "query-1:1"} {
			d, err := f.join(id, address)
			require.NoError(t, err)
			require.Equal(t, f.first.Digest(), d.Digest())
		}
		id.Cluster = "another"
		_, err = f.join(id, "store-1:1")
		require.ErrorContains(t, err, "not of store-1 (a store node of cluster another)")
		id.Cluster, id.Credentials = "", ""
		_, err = f.join(id, "store-1:1")
		require.Error(t, err)
	})
}

func FuzzProposal(f *testing.F) {
	first, err := topology.New(3, 1)
	require.NoError(f, err)
	f.Add(pack(first.Text()))
	f.Fuzz(func(t *testing.T, request []byte) {
		p, _ := unpack(request)
		if d, err := open(p.GetText(), ""); err == nil {
			again, err := topology.Parse(d.Text())
			require.NoError(t, err)
			require.Equal(t, d.Digest(), again.Digest())
		}
	})
}
