package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/bucket"
)

const bucketFlag = "objstore.config-file"

// bucketFlags say where a store keeps cold days.
type bucketFlags struct {
	file    string
	options bucket.Options
}

func (f *bucketFlags) add(cmd flagger) {
	cmd.Flag(bucketFlag, "The bucket for days that are older than --local-retention, in Thanos's format. All stores must have the same.").PlaceHolder("FILE").SetValue(optional(&f.file, typed.Path))
	cmd.Flag("objstore.cache-size", "The most disk for what a store has read from the bucket.").Default("8GiB").SetValue(amount{&f.options.CacheBytes})
	cmd.Flag("objstore.delete-delay", "How long an object stays in the bucket once no shard needs it.").Default("7d").SetValue(duration{&f.options.DeleteDelay, 10 * time.Second})
}

func (f *bucketFlags) open() (_ bucket.Options, err error) {
	if f.options.CacheBytes < mapped.LeastCacheBytes || f.options.CacheBytes > mapped.MostCacheBytes {
		return f.options, fmt.Errorf("--objstore.cache-size must be between %dMiB and %dGiB", mapped.LeastCacheBytes>>20, mapped.MostCacheBytes>>30)
	}
	if f.file != "" {
		f.options.Place, err = place.OpenConfigured(f.file)
	}
	return f.options, err
}

// check finds for `fanout up` what its stores would refuse. It makes the file's path absolute, so that their argv works from any folder.
func (f *bucketFlags) check(values settings.Values) (err error) {
	switch {
	case f.file != "":
		if f.file, err = filepath.Abs(f.file); err != nil {
			return err
		}
	case values[settings.LocalRetentionName] > 0:
		return errors.New("--local-retention needs --" + bucketFlag)
	}
	_, err = f.open()
	return err
}
