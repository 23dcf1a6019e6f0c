package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/alecthomas/kingpin/v2"
	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/backup"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/storage/place"
)

const placeHelp = "A folder, or s3://BUCKET/PREFIX with ?endpoint=URL unless it is Amazon's. Credentials are found where AWS's tools look."

func backupCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	job := backup.Job{Logger: slog.Default()}
	var to typed.Location
	cmd.Flag("to", placeHelp).PlaceHolder("DIR|BUCKET_URL").Required().SetValue(parsed(&to, typed.Place))
	cmd.Flag("keep", "Then delete all but this many backups. By default all are kept.").PlaceHolder("N").SetValue(count{&job.Keep, 1})
	cmd.Flag("verify", "Read back the files that this backup shares with the last, and copy again any that is damaged.").BoolVar(&job.Verify)
	cmd.Flag("parallel", "How many shards are copied at once.").Default("8").SetValue(count{&job.Parallel, 1})
	return withClient(cmd, func(ctx context.Context, c *client.Client) (err error) {
		job.Client = c
		if job.To, err = place.Open(ctx, to); err != nil {
			return err
		}
		done, err := job.Run(ctx)
		if done.Made != nil {
			fmt.Printf("%s Of its %s, this run copied %s.\n", describe(done.Made), humanize.Bytes(uint64(done.Made.Size())), humanize.Bytes(uint64(done.Copied)))
		}
		if err == nil && job.Keep > 0 {
			fmt.Printf("Older backups deleted: %d.\n", done.Deleted)
		}
		return err
	})
}

func describe(c *backup.Catalogue) string {
	return fmt.Sprintf("Backup %s is complete up to %s: it has every write acknowledged before then.", c.Name(), c.Complete.Format(time.RFC3339Nano))
}

func restoreCommand(cmd *kingpin.CmdClause) func(context.Context) error {
	var id identityFlags
	var from typed.Location
	cmd.Flag("from", placeHelp).PlaceHolder("DIR|BUCKET_URL").Required().SetValue(parsed(&from, typed.Place))
	name := cmd.Flag("backup", "Which backup, if not the newest. All stores of a cluster must get the same.").PlaceHolder("NAME").String()
	cmd.Flag("dir", "A new folder for `fanout up`; or with --name, that store's data folder.").SetValue(optional(&id.data, typed.Path))
	var bucketFile string
	cmd.Flag(bucketFlag, "First put back into this bucket the backup's objects that it lacks, or has damaged. Without --dir, do only that.").PlaceHolder("FILE").SetValue(optional(&bucketFile, typed.Path))
	cmd.Flag("name", "Restore only this store of --topology.").StringVar(&id.name)
	cmd.Flag("topology", "The cluster's topology, with the backup's shards. It may have split them since.").PlaceHolder("FILE").SetValue(optional(&id.topology, typed.Path))
	return onlyIf(cmd, &id.data, func(ctx context.Context) error {
		if (id.name == "") != (id.topology == "") {
			return errors.New("give both --name and --topology, or neither")
		}
		if id.data == "" && (bucketFile == "" || id.name != "") {
			return errors.New("required flag(s) '--dir' not provided")
		}
		source, err := place.Open(ctx, from)
		if err != nil {
			return err
		}
		c, err := backup.Load(ctx, source, *name)
		if err != nil {
			return err
		}
		if err := restoreObjects(ctx, c, source, bucketFile); err != nil || id.data == "" {
			return err
		}
		if id.name == "" {
			err = c.RestoreCluster(ctx, source, id.data)
		} else {
			err = restoreStore(ctx, c, source, id)
		}
		if err != nil {
			return fmt.Errorf("nothing was restored from %s: %w", c.Name(), err)
		}
		fmt.Printf("%s is restored. %s\n", id.data, describe(c))
		return nil
	})
}

func restoreObjects(ctx context.Context, c *backup.Catalogue, from place.Place, bucketFile string) error {
	if bucketFile == "" {
		if len(c.Objects()) > 0 {
			fmt.Printf("The backup's cold days need %d objects of the cluster's bucket. To put back any that it has lost, give --%s.\n", len(c.Objects()), bucketFlag)
		}
		return nil
	}
	to, err := place.OpenConfigured(bucketFile)
	if err != nil {
		return err
	}
	copied, err := c.RestoreObjects(ctx, from, to)
	if err != nil {
		return fmt.Errorf("not all objects of %s were put back: %w", c.Name(), err)
	}
	fmt.Printf("%s has all %d objects of backup %s, of which this run copied %d.\n", to, len(c.Objects()), c.Name(), copied)
	return nil
}

func restoreStore(ctx context.Context, c *backup.Catalogue, from place.Place, id identityFlags) error {
	t, _, err := id.load(topology.Store)
	if err != nil {
		return err
	}
	lock, err := id.lockData()
	if err != nil {
		return err
	}
	defer lock.Close()
	return c.RestoreStore(ctx, from, id.data, t, id.name)
}
