package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

// A bucket is a Place in S3. Its client repeats a request that fails, but not one whose reply is cut short.
type bucket struct {
	client       *minio.Client
	name, prefix string // prefix is empty, or ends in a slash
	attempts     int
	put          minio.PutObjectOptions
}

func (b bucket) String() string { return "s3://" + b.name + "/" + b.prefix }

func (b bucket) At(relative string) Place {
	b.prefix = strings.TrimLeft(path.Join("/", b.prefix, relative)+"/", "/")
	return b
}

func (b bucket) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	options := b.put
	options.SendContentMd5 = true
	_, err := b.client.PutObject(ctx, b.name, b.prefix+key, r, size, options)
	return b.blame(key, err)
}

func (b bucket) Get(ctx context.Context, key string, w io.Writer) error {
	return b.download(ctx, key, &download{to: w})
}

func (b bucket) GetRange(ctx context.Context, key string, offset, size int64, w io.Writer) error {
	d := download{to: w, offset: offset, end: offset + size, whole: size == 0}
	if err := b.download(ctx, key, &d); err != nil || d.offset == d.end {
		return err
	}
	return b.blame(key, ErrCutShort)
}

// download goes on from where it was cut, for as long as the attempts bring more of the same object.
func (b bucket) download(ctx context.Context, key string, d *download) error {
	for !d.whole {
		if err := b.retry(ctx, func() error { return d.resume(ctx, b, key) }); err != nil {
			return b.blame(key, err)
		}
	}
	return nil
}

type download struct {
	to       io.Writer
	writeErr error
	offset   int64
	end      int64 // 0 for that of the object
	etag     string
	begun    bool
	whole    bool
}

func (d *download) Write(p []byte) (n int, err error) {
	n, d.writeErr = d.to.Write(p)
	d.offset += int64(n)
	return n, d.writeErr
}

// resume succeeds if it makes any progress.
func (d *download) resume(ctx context.Context, b bucket, key string) error {
	options := minio.GetObjectOptions{ServerSideEncryption: b.put.ServerSideEncryption}
	if d.end > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", d.offset, d.end-1))
	} else if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, info, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+key, options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	if err != nil {
		return backoff.Permanent(err)
	}
	defer body.Close()
	if d.offset > 0 && (d.begun && info.ETag != d.etag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset))) {
		return backoff.Permanent(errors.New("the download was cut, and the server did not send the rest of the same object"))
	}
	d.etag, d.begun = info.ETag, true
	var wanted io.Reader = body
	if d.end > 0 {
		wanted = io.LimitReader(body, d.end-d.offset)
	}
	n, err := io.Copy(d, wanted)
	d.whole = err == nil
	switch {
	case d.writeErr != nil:
		return backoff.Permanent(d.writeErr)
	case n > 0:
		return nil
	}
	return err
}

func (b bucket) List(ctx context.Context, prefix string) (map[string]int64, error) {
	return b.list(ctx, prefix, true)
}

func (b bucket) Children(ctx context.Context, prefix string) (names []string, err error) {
	keys, err := b.list(ctx, prefix, false)
	for key := range keys {
		if key != prefix { // Some tools store an empty object for each folder.
			names = append(names, strings.TrimPrefix(key, prefix))
		}
	}
	slices.Sort(names)
	return names, err
}

func (b bucket) list(ctx context.Context, prefix string, recursive bool) (sizes map[string]int64, err error) {
	err = b.retry(ctx, func() error {
		sizes = map[string]int64{}
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: recursive}) {
			if _, unanswered := errors.AsType[*url.Error](object.Err); unanswered || minio.ToErrorResponse(object.Err).Code != "" {
				return backoff.Permanent(object.Err) // The client has tried again, where that can help.
			}
			if object.Err != nil {
				return object.Err
			}
			sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
		}
		return ctx.Err()
	})
	return sizes, b.blame(prefix, err)
}

func (b bucket) Remove(ctx context.Context, key string) error {
	return b.blame(key, b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{}))
}

func (b bucket) retry(ctx context.Context, try func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval = 100 * time.Millisecond
	_, err := backoff.Retry(ctx, func() (any, error) { return nil, try() }, backoff.WithBackOff(pauses), backoff.WithMaxTries(uint(b.attempts)))
	return err
}

func (b bucket) blame(key string, err error) error {
	if err != nil {
		return fmt.Errorf("%s%s: %w", b, key, err)
	}
	return nil
}
