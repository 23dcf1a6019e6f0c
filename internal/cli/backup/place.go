package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fanoutdb/fanout/internal/base/fsync"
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

// OpenPlace takes the path of a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
// The endpoint, the region and the credentials are otherwise found where AWS's own tools look.
func OpenPlace(text string) (Place, error) {
	if !strings.Contains(text, "://") {
		path, err := filepath.Abs(text)
		return folder(path), err
	}
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "s3" || u.Host == "" {
		return nil, fmt.Errorf("%q is neither a folder nor s3://BUCKET/PREFIX", text)
	}
	endpoint, err := url.Parse(cmp.Or(u.Query().Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" {
		return nil, fmt.Errorf("the endpoint of %s is not a URL such as https://s3.example.com", text)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: endpoint.Scheme != "http",
		Region: cmp.Or(u.Query().Get("region"), os.Getenv("AWS_REGION")),
	})
	return bucket{client, u.Host, strings.TrimLeft(strings.TrimRight(u.Path, "/")+"/", "/")}, err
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
