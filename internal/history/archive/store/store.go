// Package store keeps named objects in a folder, in an S3 bucket, or for a simulator, in memory.
//
// An object appears whole or not at all, and is durable once its write has returned.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"
)

var (
	// ErrMissing marks an object, or a part of one, that the store does not hold.
	ErrMissing = errors.New("not in the archive")
	// ErrAbsent marks a store whose folder or bucket is not there.
	ErrAbsent = errors.New("no such folder or bucket")
)

// Store is safe for concurrent use. Keys use slashes.
type Store interface {
	// Location returns its URL, or the absolute path of its folder.
	Location() string
	// Make makes a store's folder if it is absent. No other call does, since the folder may be one that is not mounted.
	Make(ctx context.Context) error
	// Read copies an object. It does not use the writer after it has returned.
	Read(ctx context.Context, key string, to io.Writer) error
	ReadRange(ctx context.Context, key string, offset, size uint64) ([]byte, error)
	// Written returns when an object was, by the store's clock.
	Written(ctx context.Context, key string) (time.Time, error)
	// Create writes an object unless it exists. Of several that are created at once, all readers get the same.
	Create(ctx context.Context, key string, data []byte) error
	// Write replaces an object with what fill writes. If fill fails, nothing is left of that.
	Write(ctx context.Context, key string, fill func(io.Writer) error) error
	// Sync makes an object durable whose writer may not have returned.
	Sync(ctx context.Context, key string) error
	// List returns what follows a prefix in the names of the objects and folders that have it, without going into those folders.
	List(ctx context.Context, prefix string) ([]string, error)
	// Walk visits what List would return from a name on, in any order and without holding them all.
	Walk(ctx context.Context, prefix, from string, visit Visit) error
	// Width is how many small reads are worth making at once.
	Width() int
	// Delete removes an object, if it is there. After a crash it may be back.
	Delete(ctx context.Context, key string) error
	Close() error
}

// Open returns the store in a folder, or at a URL. It makes no request, so a node starts while its store is down.
func Open(location string) (Store, error) {
	if memory := openMemory(location); memory != nil {
		return memory, nil
	}
	if strings.HasPrefix(location, "s3://") {
		return &bucket{url: location}, nil
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("archive %q is neither a folder nor an S3 URL; use a path, or s3://BUCKET?region=REGION", location)
	}
	path, err := filepath.Abs(location)
	return &folder{path: path, watchdog: &watchdog{folder: path}}, err
}

// Bytes fills an object with data.
func Bytes(data []byte) func(io.Writer) error {
	return func(to io.Writer) error {
		_, err := to.Write(data)
		return err
	}
}

func missing(key string) error { return fmt.Errorf("%s is %w", key, ErrMissing) }
