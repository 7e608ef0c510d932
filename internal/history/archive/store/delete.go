package store

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	"gocloud.dev/blob"
)

func (b *bucket) Delete(ctx context.Context, key string) error {
	ctx = context.WithValue(ctx, deleting{}, true)
	if err := b.use(ctx, key, func(opened *blob.Bucket) error { return opened.Delete(ctx, key) }); !errors.Is(err, ErrMissing) {
		return err
	}
	return nil
}

// deleting marks the context of a deletion.
type deleting struct{}

// deleteUnseen answers the HEAD that the library sends before a DELETE. A refusal of that has no body, so a missing
// object would look like a missing bucket, or like a proxy's error.
func deleteUnseen(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
	if _, looks := in.Parameters.(*s3.HeadObjectInput); looks && ctx.Value(deleting{}) != nil {
		return middleware.InitializeOutput{Result: new(s3.HeadObjectOutput)}, middleware.Metadata{}, nil
	}
	return next.HandleInitialize(ctx, in)
}

func (f *folder) Delete(ctx context.Context, key string) error {
	return f.watchdog.do(ctx, func() error {
		if err := f.inside(ctx, func(root *os.Root) error { return root.Remove(key) }); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, key string) error {
	return m.call(key, true, func() { delete(m.objects, key) })
}
