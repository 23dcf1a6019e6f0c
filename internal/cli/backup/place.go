package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// A Place keeps files by key.
type Place interface {
	fmt.Stringer
	// put stores a file durably, and whole or not at all.
	put(ctx context.Context, key string, r io.Reader, size int64) error
	get(ctx context.Context, key string, w io.Writer) error
	// list returns the sizes of the files under a prefix that ends in a slash, by key.
	list(ctx context.Context, prefix string) (map[string]int64, error)
	remove(ctx context.Context, key string) error
}

// OpenPlace opens a folder or a bucket.
// The endpoint, the region and the credentials are found where AWS's own tools look, unless at has them.
func OpenPlace(at typed.Location) (_ Place, err error) {
	if at.Folder != "" {
		return folder(at.Folder), nil
	}
	endpoint := at.Endpoint
	if endpoint == nil {
		if endpoint, err = typed.S3Endpoint(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")); err != nil {
			return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
		}
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: endpoint.Scheme != "http",
		Region: cmp.Or(at.Region, os.Getenv("AWS_REGION")),
	})
	return bucket{client, at.Bucket, at.Prefix}, err
}

type folder string

func (f folder) String() string         { return string(f) }
func (f folder) path(key string) string { return filepath.Join(string(f), filepath.FromSlash(key)) }

func (f folder) put(_ context.Context, key string, r io.Reader, _ int64) error {
	dir := filepath.Dir(f.path(key))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	out, err := renameio.NewPendingFile(f.path(key), renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer out.Cleanup()
	if _, err := io.Copy(out, r); err != nil {
		return err
	}
	err = out.CloseAtomicallyReplace()
	for top := filepath.Dir(string(f)); err == nil && dir != top; dir = filepath.Dir(dir) {
		err = fsync.Path(dir)
	}
	return err
}

func (f folder) get(_ context.Context, key string, w io.Writer) error {
	in, err := os.Open(f.path(key))
	if err != nil {
		return err
	}
	defer in.Close()
	_, err = io.Copy(w, in)
	return err
}

func (f folder) list(_ context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(string(f)), path.Clean(prefix), func(key string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = entry.Info(); err == nil {
				sizes[key] = info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (f folder) remove(_ context.Context, key string) error { return os.Remove(f.path(key)) }

type bucket struct {
	client       *minio.Client
	name, prefix string // prefix is empty, or ends in a slash
}

func (b bucket) String() string { return "s3://" + b.name + "/" + b.prefix }

func (b bucket) put(ctx context.Context, key string, r io.Reader, size int64) error {
	_, err := b.client.PutObject(ctx, b.name, b.prefix+key, r, size, minio.PutObjectOptions{SendContentMd5: true})
	return b.blame(err)
}

func (b bucket) get(ctx context.Context, key string, w io.Writer) error {
	object, err := b.client.GetObject(ctx, b.name, b.prefix+key, minio.GetObjectOptions{})
	if err == nil {
		defer object.Close()
		_, err = io.Copy(w, object)
	}
	return b.blame(err)
}

func (b bucket) list(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, b.blame(object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
	}
	return sizes, ctx.Err()
}

func (b bucket) remove(ctx context.Context, key string) error {
	return b.blame(b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{}))
}

func (b bucket) blame(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", b, err)
	}
	return nil
}
