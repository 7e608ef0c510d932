package store

import (
	"context"
	"errors"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"gocloud.dev/blob"
)

// conditionKey names the object with which a bucket is tried. It stays, so that any number of nodes can try at once.
const conditionKey = "conditional-write"

// ErrUnconditional marks a bucket in which a second creation replaces the first.
var ErrUnconditional = errors.New("ignores conditional writes (If-None-Match), which a restore and the horizon rely on; upgrade the store, or use another")

// CheckConditions creates one object twice in a bucket, and returns ErrUnconditional if that is allowed.
func CheckConditions(ctx context.Context, s Store) error {
	b, isBucket := s.(*bucket)
	if !isBucket {
		return nil
	}
	for range 2 {
		if created, err := b.create(ctx, conditionKey, []byte("Reprise checks with this object that the store refuses to create it again.\n")); !created {
			return err
		}
	}
	return ErrUnconditional
}

// HasHadVersions reports whether a bucket says that it keeps versions, or has done so. Suspending them deletes none.
func HasHadVersions(ctx context.Context, s Store) (versioned bool, err error) {
	if b, isBucket := s.(*bucket); isBucket {
		err = b.use(ctx, "", func(opened *blob.Bucket) error {
			var client *s3.Client
			location, err := url.Parse(b.url)
			if err != nil || !opened.As(&client) {
				return err
			}
			state, err := client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &location.Host})
			versioned = err == nil && (state.Status == types.BucketVersioningStatusEnabled || state.Status == types.BucketVersioningStatusSuspended)
			return err
		})
	}
	return versioned, err
}

// Versioned reports whether a bucket would keep an object's bytes after its deletion. That takes no other right than reading it.
func Versioned(ctx context.Context, s Store, key string) (versioned bool, err error) {
	if b, isBucket := s.(*bucket); isBucket {
		err = b.use(ctx, key, func(opened *blob.Bucket) error {
			reader, err := opened.NewRangeReader(ctx, key, 0, 1, nil)
			if err != nil {
				return err
			}
			var object s3.GetObjectOutput
			reader.As(&object)
			version := aws.ToString(object.VersionId)
			versioned = version != "" && version != "null"
			return reader.Close()
		})
	}
	return versioned, err
}
