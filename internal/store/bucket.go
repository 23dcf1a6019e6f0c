package store

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/bucket"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// methodBucket carries a shardpb.BucketCall. Only stores may make it.
const methodBucket = "bucket"

func (n *Node) openCache() {
	if o := n.config.Bucket; o.Place != nil {
		n.cache = mapped.NewCache(n.config.Dir, o.CacheBytes, bucket.Source(o.Place, n.config.Logger))
	}
}

func (n *Node) errNoBucket() error {
	return failure.New(failure.Unavailable, "%s has no --objstore.config-file", n.config.Name)
}

// bucketProblem is empty unless a replica needs a bucket, and the store has none. One that only fails is no problem of the store's.
func (n *Node) bucketProblem(r *shard.Replica) string {
	hasDays := func(p *shardpb.ColdPeriod) bool { return len(p.Days) > 0 }
	if n.config.Bucket.Place == nil && (r.Settings().LocalRetention > 0 || slices.ContainsFunc(r.Cold().GetPeriods(), hasDays)) {
		return "the cluster keeps cold days in a bucket, which this store cannot reach: restart it with the other stores' --objstore.config-file"
	}
	return ""
}

// startBucket starts the store's work on the bucket, if it has one.
func (n *Node) startBucket() {
	n.bucket = bucket.Start(bucket.Config{
		Options: n.config.Bucket, Name: n.config.Name, Dir: filepath.Join(n.config.Dir, "bucket"), Note: filepath.Join(n.config.Dir, "bucket.marked"), Cache: n.cache,
		Replicas: n.Shards, Serving: n.serving, Topology: n.topology.Load, Logger: n.config.Logger, Registerer: n.config.Registerer,
		Call: func(ctx context.Context, store string, request []byte) ([]byte, error) {
			peer := n.config.Peers.Apart(store)
			defer peer.HangUp() // or else the two stores would ping each other for ever
			return peer.Call(ctx, methodBucket, request)
		},
	})
	n.config.Server.Handle(methodBucket, func(ctx context.Context, request []byte) ([]byte, error) {
		if n.bucket == nil {
			return nil, n.errNoBucket()
		}
		return n.bucket.Answer(ctx, request)
	})
}

// checkLocalRetention refuses to begin one without a bucket.
func (n *Node) checkLocalRetention(proposed settings.Settings) error {
	if r := n.Shard(settings.DecidingShard); proposed.LocalRetention > 0 && n.config.Bucket.Place == nil && r != nil && r.Status().Leader && r.Settings().LocalRetention == 0 {
		return failure.New(failure.BadData, "--local-retention needs a bucket, so nothing was changed: %v. Start all stores with that first", n.errNoBucket())
	}
	return nil
}

// objectsOf returns those that a backup of a snapshot needs.
func (n *Node) objectsOf(shard int, s snapshot.Snapshot) (objects []snapshot.Object, err error) {
	if r := n.Shard(shard); r != nil && r.Cold() == nil {
		return nil, nil
	}
	err = n.raft.Offers().Visit(backupReader, snapshot.Read{Shard: shard, ID: s.ID}, func(dir string) (err error) {
		objects, err = bucket.ObjectsIn(dir)
		return err
	})
	return objects, err
}

// readObject returns a piece of one of those.
func (n *Node) readObject(ctx context.Context, read snapshot.Read) ([]byte, error) {
	if n.config.Bucket.Place == nil {
		return nil, n.errNoBucket()
	}
	if !bucket.IsKey(read.Object.Key) || read.Offset < 0 || read.Offset >= read.Object.Size {
		return nil, failure.New(failure.BadData, "no object has such a piece")
	}
	piece := new(bytes.Buffer)
	err := n.raft.Offers().Visit(backupReader, read, func(string) error {
		if err := n.config.Pool.Hold(ctx, snapshot.PieceBytes); err != nil {
			return err
		}
		if err := n.config.Bucket.Place.GetRange(ctx, read.Object.Key, read.Offset, min(read.Object.Size-read.Offset, snapshot.PieceBytes), piece); err != nil {
			return failure.New(failure.Unavailable, "cannot read the bucket %s: %v", n.config.Bucket.Place, err)
		}
		return nil
	})
	return piece.Bytes(), err
}
