package node

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/internal/history"
)

const skewReadEvery = 50 * time.Millisecond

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
