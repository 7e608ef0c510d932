package store

import (
	"context"
	"io"
	"net/url"
	"strings"
	"time"
)

// Within returns the location of the objects that lie under a prefix, which ends with a slash.
func Within(location, prefix string) string {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" {
		return location + "/" + prefix
	}
	query := u.Query()
	query.Set("prefix", query.Get("prefix")+prefix)
	u.RawQuery = query.Encode()
	return u.String()
}

// part is the objects of a Memory that lie under a prefix.
type part struct {
	*Memory
	prefix string
}

// openMemory returns the Memory at a location, or a part of one, or nil.
func openMemory(location string) Store {
	number, prefix, _ := strings.Cut(strings.TrimPrefix(location, memoryScheme), "/")
	memory, found := memories.Load(memoryScheme + number)
	switch {
	case !found || !strings.HasPrefix(location, memoryScheme):
		return nil
	case prefix == "":
		return memory.(*Memory)
	}
	return part{memory.(*Memory), strings.TrimSuffix(prefix, "/") + "/"}
}

func (p part) Location() string { return p.location + "/" + strings.TrimSuffix(p.prefix, "/") }

func (p part) Read(ctx context.Context, key string, to io.Writer) error {
	return p.Memory.Read(ctx, p.prefix+key, to)
}

func (p part) ReadRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	return p.Memory.ReadRange(ctx, p.prefix+key, offset, size)
}

func (p part) Written(ctx context.Context, key string) (time.Time, error) {
	return p.Memory.Written(ctx, p.prefix+key)
}

func (p part) List(ctx context.Context, prefix string) ([]string, error) { return list(ctx, p, prefix) }

func (p part) Walk(ctx context.Context, prefix, from string, visit Visit) error {
	return p.Memory.Walk(ctx, p.prefix+prefix, from, visit)
}

func (p part) Delete(ctx context.Context, key string) error {
	return p.Memory.Delete(ctx, p.prefix+key)
}

func (p part) Write(ctx context.Context, key string, fill func(io.Writer) error) error {
	return p.Memory.Write(ctx, p.prefix+key, fill)
}

func (p part) Create(ctx context.Context, key string, data []byte) error {
	return p.Memory.Create(ctx, p.prefix+key, data)
}
