package gateway

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	programCacheBytes = 64 << 20
	programOverhead   = 1 << 10
	// heldFor is how long after an admission the grid is taken to hold a program.
	// The grid keeps it far longer, since a wrong guess costs a refused job.
	heldFor = time.Minute
)

// programs compiles each source once.
type programs struct {
	compilers *semaphore.Weighted

	mu    sync.Mutex
	cache map[programKey]func() (*program, error)
	bytes int
}

type programKey struct {
	semantics        uint32
	filename, source string
}

type program struct {
	code *journalpb.Program
	hash []byte
	// admitted is when the grid last admitted a job with this program.
	admitted atomic.Pointer[time.Time]
	// unkept says that the grid had no room for the program, so every submission carries it.
	unkept atomic.Bool
	// pioneer is held by the one submission that carries the program, while the rest of a burst waits.
	pioneer *semaphore.Weighted
}

func (p *program) held() bool {
	at := p.admitted.Load()
	return at != nil && time.Since(*at) < heldFor && !p.unkept.Load()
}

// spareCores is how many heavy tasks of one kind may run beside the journal.
func spareCores() int64 { return int64(max(1, runtime.GOMAXPROCS(0)/4)) }

func newPrograms() *programs { return &programs{compilers: semaphore.NewWeighted(spareCores())} }

// compile returns the program of a source file. Compile errors are cached too.
func (ps *programs) compile(ctx context.Context, inForce rules.Set, filename, source string) (*program, error) {
	key := programKey{inForce.Version(), filename, source}
	ps.mu.Lock()
	compiled := ps.cache[key]
	ps.mu.Unlock()
	if compiled != nil {
		return compiled()
	}
	if err := ps.compilers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer ps.compilers.Release(1)
	return ps.entry(key, inForce, filename, source)()
}

// rulesOf returns the rules under which a source file has that hash, if any. A submission may be retried after they change.
func (ps *programs) rulesOf(ctx context.Context, filename, source string, hash []byte) (rules.Set, bool) {
	for _, set := range slices.Backward(rules.All()) {
		if p, err := ps.compile(ctx, set, filename, source); err == nil && bytes.Equal(p.hash, hash) {
			return set, true
		}
	}
	return rules.Set{}, false
}

func (ps *programs) entry(key programKey, inForce rules.Set, filename, source string) func() (*program, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.cache == nil || ps.bytes > programCacheBytes {
		ps.cache, ps.bytes = map[programKey]func() (*program, error){}, 0
	}
	if ps.cache[key] == nil {
		// Bytecode is about twice the size of its source, which is kept twice.
		ps.bytes += programOverhead + len(filename) + 4*len(source)
		ps.cache[key] = sync.OnceValues(func() (*program, error) {
			code, hash, err := cell.CompileUnder(inForce, filename, []byte(source))
			if err != nil {
				return nil, firstInvalid(err)
			}
			return &program{code: code, hash: hash, pioneer: semaphore.NewWeighted(1)}, nil
		})
	}
	return ps.cache[key]
}
