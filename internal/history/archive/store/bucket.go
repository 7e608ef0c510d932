package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // Registers s3:// URLs.
	"gocloud.dev/gcerrors"

	"github.com/reprise-grid/reprise/internal/journal/history"
)

const (
	contentType  = "application/octet-stream"
	listedAtOnce = 1000
	partsAtOnce  = 2
	// conflictWait is the rest before a creation is repeated that met another.
	conflictWait = 100 * time.Millisecond
)

// bucket is a store in S3.
type bucket struct {
	url string

	mu sync.Mutex
	// opened is nil until the first call, since the SDK may ask other services for its settings.
	opened *blob.Bucket
}

func (b *bucket) Location() string                   { return b.url }
func (b *bucket) Make(context.Context) error         { return nil }
func (b *bucket) Sync(context.Context, string) error { return nil }

func (b *bucket) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.opened == nil {
		return nil
	}
	return b.opened.Close()
}

func (b *bucket) open(ctx context.Context) (*blob.Bucket, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.opened == nil {
		opened, err := blob.OpenBucket(ctx, b.url)
		if err != nil {
			return nil, err
		}
		// The library builds its client from the URL alone, and takes options for only some of its calls.
		var client *s3.Client
		opened.As(&client)
		*client, b.opened = *s3.New(client.Options(), tune), opened
	}
	return b.opened, nil
}

// use makes a call about a key, and gives its error the meaning that all stores share.
func (b *bucket) use(ctx context.Context, key string, call func(*blob.Bucket) error) error {
	opened, err := b.open(ctx)
	if err == nil {
		err = call(opened)
	}
	switch {
	case errors.Is(err, silence{}):
		return silence{}
	case refusedWith(err, "NoSuchBucket"):
		return ErrAbsent
	// A bare 404 may be a proxy's, and says nothing of the object.
	case refusedWith(err, "NoSuchKey"), refusedWith(err, "InvalidRange"):
		return missing(key)
	}
	return err
}

func refusedWith(err error, code string) bool {
	var refusal smithy.APIError
	return errors.As(err, &refusal) && refusal.ErrorCode() == code
}

func (b *bucket) Read(ctx context.Context, key string, to io.Writer) error {
	return b.use(ctx, key, func(opened *blob.Bucket) error {
		reader, err := opened.NewReader(ctx, key, nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = io.Copy(to, reader)
		return err
	})
}

func (b *bucket) ReadRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	data := make([]byte, size)
	return data, b.use(ctx, key, func(opened *blob.Bucket) error {
		reader, err := opened.NewRangeReader(ctx, key, int64(offset), int64(size), nil)
		if err != nil {
			return err
		}
		defer reader.Close()
		if uint64(reader.Size()) < offset+size {
			return missing(key)
		}
		_, err = io.ReadFull(reader, data)
		return err
	})
}

func (b *bucket) Create(ctx context.Context, key string, data []byte) error {
	_, err := b.create(ctx, key, data)
	return err
}

func (b *bucket) create(ctx context.Context, key string, data []byte) (created bool, _ error) {
	err := b.use(ctx, key, func(opened *blob.Bucket) error {
		for ; ; history.Sleep(ctx, conflictWait) {
			err := opened.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: contentType, IfNotExist: true, MaxConcurrency: 1})
			if created = err == nil; gcerrors.Code(err) == gcerrors.FailedPrecondition {
				return nil
			}
			// S3 answers so while another creation is under way, which may yet fail.
			if !refusedWith(err, "ConditionalRequestConflict") || ctx.Err() != nil {
				return err
			}
		}
	})
	return created, err
}

func (b *bucket) Write(ctx context.Context, key string, fill func(io.Writer) error) error {
	ctx, discard := context.WithCancel(ctx)
	defer discard()
	var unfilled error
	err := b.use(ctx, key, func(opened *blob.Bucket) error {
		object, err := opened.NewWriter(ctx, key, &blob.WriterOptions{ContentType: contentType, MaxConcurrency: partsAtOnce})
		if err != nil {
			return err
		}
		if unfilled = fill(object); unfilled != nil {
			discard()
		}
		return object.Close()
	})
	return cmp.Or(unfilled, err)
}
