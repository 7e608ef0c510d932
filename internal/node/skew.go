package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/journal/history"
)

const skewReadEvery = 50 * time.Millisecond

// clockID is the same for all nodes that read one wall clock, as containers on one kernel do.
func (o *Options) clockID() uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has one.
	host, _ := os.Hostname()                                  // Machines with neither count as one.
	digest := sha256.Sum256([]byte(cmp.Or(string(boot), host) + o.SkewFile))
	return binary.BigEndian.Uint64(digest[:])
}

// SkewFrom follows the duration that a file holds, until the context ends. It is 0 while the file holds none.
func SkewFrom(ctx context.Context, path string) func() time.Duration {
	var skew atomic.Int64
	read := func() {
		text, _ := os.ReadFile(path)
		d, _ := time.ParseDuration(strings.TrimSpace(string(text)))
		skew.Store(int64(d))
	}
	read()
	go func() {
		for ; ctx.Err() == nil; history.Sleep(ctx, skewReadEvery) {
			read()
		}
	}()
	return func() time.Duration { return time.Duration(skew.Load()) }
}
