package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/historypb"
	"github.com/reprise-grid/reprise/internal/journal/wal"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

const (
	// Folder, in a journal node's data folder, has the claims, their pieces, and the loose pieces that no claim has yet.
	Folder       = "files"
	claimsFolder = Folder + "/claims"
	piecesFolder = Folder + "/pieces"
	looseFolder  = Folder + "/loose"

	// blockBytes is the least that a piece or a claim counts for.
	blockBytes = 4 << 10
	// Files leave the log its reserve, and a margin of marginPerByte times their size, up to maxMargin. So a script still fits where its data does not.
	marginPerByte, maxMargin = 1024, 768 << 20
)

func claimPath(id hash) string { return fmt.Sprintf("%s/%x", claimsFolder, id) }

func (p piece) path() string { return fmt.Sprintf("%s/%x", piecesFolder, p.name) }

// owned is a piece that a researcher has shown. Others are not told that it is here.
type owned struct {
	owner
	piece
}

const loosePattern = looseFolder + "/%x-%d-%x"

func (o owned) loosePath() string { return fmt.Sprintf(loosePattern, o.owner, o.size, o.name) }

// claim is one that a shelf has.
type claim struct {
	*historypb.FileClaim
	id hash
	// since is when it came, or zero if that was before the node started.
	since time.Time
	// keptUntil, once known, is when the archive has had it for long enough, and awaitedUntil when its job is next asked about. Only release uses them.
	keptUntil, awaitedUntil time.Time
	// overstays says that it has stayed beyond its time, for its job's sake.
	overstays atomic.Bool
	// named says that it has been listed for a segment's receipt.
	named atomic.Bool
	// askedAt is the time of its latest retry, which may be the first that was acknowledged.
	askedAt atomic.Int64
	// seenAt has, for each other node, the run in which it had the claim whole. It needs the spreader's lock.
	seenAt map[model.NodeID]uint64
}

// shelf is the files on one node's disk.
type shelf struct {
	fs disk.FS
	// quota bounds what each researcher sends here.
	quota int64

	departed departures

	// changing is held, before mu, by whoever moves or removes files.
	changing sync.Mutex

	mu sync.Mutex
	// run changes whenever something may have been lost.
	run     uint64
	claims  map[hash]*claim
	layouts map[string]*reprisev1.FileLayout
	// listings counts the times that claims list a file, and uses and ownUses a piece.
	listings map[string]int
	uses     map[piece]int
	ownUses  map[owned]int
	// absent has the listed pieces that are missing or damaged.
	absent map[piece]bool
	// loose has the time at which each such piece was last wanted.
	loose map[owned]time.Time
	// bytes has what each researcher takes of the disk, and memory of the node's memory.
	bytes, memory map[owner]int64
	allMemory     int64
}

// openShelf returns a shelf even with an error, which then tells of claims that it must do without.
func openShelf(files disk.FS, quota int64) (*shelf, error) {
	s := &shelf{
		fs: files, quota: quota, run: mathrand.Uint64(), claims: map[hash]*claim{}, layouts: map[string]*reprisev1.FileLayout{},
		listings: map[string]int{}, uses: map[piece]int{}, ownUses: map[owned]int{},
		absent: map[piece]bool{}, loose: map[owned]time.Time{}, bytes: map[owner]int64{}, memory: map[owner]int64{},
		departed: departures{fs: files, from: map[uint32]int64{}},
	}
	var failures []error
	list := func(folder string) map[string]bool {
		names, err := files.List(folder)
		paths := map[string]bool{}
		for _, name := range names {
			paths[path.Join(folder, name)] = true
		}
		failures = append(failures, err)
		return paths
	}
	for name := range list(claimsFolder) {
		failures = append(failures, s.load(name))
	}
	unlisted := list(piecesFolder)
	for p := range s.uses {
		if !unlisted[p.path()] {
			s.absent[p] = true
		}
		delete(unlisted, p.path())
	}
	for name := range list(looseFolder) {
		var o owned
		var sum []byte
		if _, err := fmt.Sscanf(name, loosePattern, &o.owner, &o.size, &sum); err == nil && copy(o.name[:], sum) > 0 && o.loosePath() == name {
			s.account(o, func() { s.loose[o] = time.Now() })
		} else {
			unlisted[name] = true
		}
	}
	if err := errors.Join(failures...); err != nil {
		return s, err // A claim that was not read may list any piece.
	}
	return s, s.remove(slices.Collect(maps.Keys(unlisted)))
}

func (s *shelf) load(name string) error {
	if s.departed.load(name) {
		return nil
	} else if path.Ext(name) != "" {
		return s.fs.Remove(name)
	}
	stored, err := readClaim(s.fs, name)
	if err == nil {
		s.add(&claim{FileClaim: stored, id: idOf(stored)})
	}
	return err
}

func (s *shelf) remove(names []string) (err error) {
	for _, name := range names {
		err = cmp.Or(err, unlessGone(s.fs.Remove(name)))
	}
	return err
}

func cost(size int) int64 { return int64(max(size, blockBytes)) }

func (s *shelf) isLoose(o owned) bool { return !s.loose[o].IsZero() }

// holds reports whether a researcher need not send a piece.
func (s *shelf) holds(o owned) bool { return s.isLoose(o) || s.ownUses[o] > 0 && !s.absent[o.piece] }

// account charges a researcher once for a piece, whatever a change does with it.
func (s *shelf) account(o owned, change func()) {
	charge := func(sign int64) {
		if s.isLoose(o) || s.ownUses[o] > 0 {
			s.bytes[o.owner] += sign * cost(o.size)
			s.remember(o.owner, sign*pieceMemory)
		}
	}
	charge(-1)
	change()
	charge(1)
}

func (s *shelf) add(c *claim) {
	who := ownerOf(c.Owner)
	s.claims[c.id], c.seenAt = c, map[model.NodeID]uint64{}
	s.bytes[who] += cost(proto.Size(c))
	s.remember(who, memoryOf(c.FileClaim))
	for _, file := range c.Files {
		key := keyOf(c.FileClaim, file)
		s.layouts[key] = cmp.Or(s.layouts[key], file)
		s.listings[key]++
	}
	for p := range piecesOf(c.Files...) {
		s.uses[p]++
		s.account(owned{who, p}, func() { s.ownUses[owned{who, p}]++ })
	}
}

// checkRoom refuses bytes that would crowd the log. A disk that would not take even a small file is an outage, which scripts wait out.
func (s *shelf) checkRoom(bytes int64) error {
	free, err := s.fs.Free()
	if kept := wal.DefaultReserveBytes + min(bytes, maxMargin/marginPerByte)*marginPerByte; err == nil && free-bytes < kept {
		code := connect.CodeResourceExhausted
		if bytes < maxMargin/marginPerByte || free-smallPiece < wal.DefaultReserveBytes+smallPiece*marginPerByte {
			code = connect.CodeUnavailable
		}
		return refuse(code, "a journal node's disk is too full for %d MiB of files: it has %d MiB free, and keeps %d MiB for the journal; ask an operator for room",
			(bytes+1<<20-1)>>20, free>>20, kept>>20)
	}
	return err
}

func (s *shelf) used(researcher string) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes[ownerOf(researcher)]
}

// overstaying returns how many of a researcher's bytes do not count, since they leave once their owner needs the room.
func (s *shelf) overstaying(researcher string) (bytes int64) {
	seen := map[piece]bool{}
	for _, c := range s.all() {
		if c.Owner != researcher || !c.overstays.Load() {
			continue
		}
		for p := range piecesOf(c.Files...) {
			if !seen[p] {
				seen[p], bytes = true, bytes+cost(p.size)
			}
		}
	}
	return min(bytes, s.quota/2)
}

// admit refuses more bytes than a researcher may send.
func (s *shelf) admit(researcher string, bytes int64) error {
	if has := s.used(researcher); has+bytes > s.quota && has+bytes-s.overstaying(researcher) > s.quota {
		return refuse(connect.CodeResourceExhausted, "%s has %d MiB of files on the journal nodes, and %d MiB more would pass the limit of %d MiB; "+
			"files stop counting once only the archive has them, and an operator can raise files_mib", researcher, has>>20, (bytes+1<<20-1)>>20, s.quota>>20)
	}
	return s.checkRoom(bytes)
}

func (s *shelf) has(o owned) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holds(o)
}

// put saves a loose piece, so many bytes at a time. Its name becomes durable with a claim.
func (s *shelf) put(o owned, data []byte, step int) error {
	draft := path.Join(looseFolder, rand.Text())
	file, err := s.fs.Create(draft)
	if err != nil {
		return err
	}
	for at := 0; at < len(data) && err == nil; at += step {
		_, err = file.WriteAt(data[at:min(at+step, len(data))], int64(at))
		err = cmp.Or(err, file.Sync())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, s.fs.Remove(draft))
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	if err := s.fs.Rename(draft, o.loosePath()); err != nil {
		return errors.Join(err, s.fs.Remove(draft))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.account(o, func() { s.loose[o] = time.Now() })
	return nil
}

// sort returns, once each, the pieces of a claim that are yet to come and those that are loose. It counts as wanting the loose ones.
func (s *shelf) sort(c *historypb.FileClaim) (lacking, loose []owned) {
	s.mu.Lock()
	defer s.mu.Unlock()
	who, seen := ownerOf(c.Owner), map[piece]bool{}
	for p := range piecesOf(c.Files...) {
		switch o := (owned{who, p}); {
		case seen[p]:
		case s.isLoose(o):
			s.loose[o], loose = time.Now(), append(loose, o)
		case !s.holds(o):
			lacking = append(lacking, o)
		}
		seen[p] = true
	}
	return lacking, loose
}

// keep saves a claim, unless it returns pieces that must come first.
func (s *shelf) keep(c *historypb.FileClaim) (lacking []owned, _ error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	lacking, loose := s.sort(c)
	if len(lacking) > 0 {
		return lacking, nil
	}
	id := idOf(c)
	s.mu.Lock()
	kept, known := s.claims[id]
	s.mu.Unlock()
	if known {
		kept.askedAt.Store(max(kept.askedAt.Load(), c.Time))
	}
	if known && len(loose) == 0 {
		return nil, nil
	}
	err := s.shelve(loose)
	if err == nil && !known {
		err = disk.WriteChecked(s.fs, claimPath(id), model.Marshal(c))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// After a failure the pieces may lie in either folder, so they are sent again.
	for _, o := range loose {
		if s.account(o, func() { delete(s.loose, o) }); err == nil {
			delete(s.absent, o.piece)
		}
	}
	if err == nil && !known {
		s.add(&claim{FileClaim: c, id: id, since: time.Now()})
	}
	return nil, err
}

func (s *shelf) shelve(loose []owned) error {
	if len(loose) == 0 {
		return nil
	}
	for _, o := range loose {
		if err := s.fs.Rename(o.loosePath(), o.path()); err != nil {
			return err
		}
	}
	return s.fs.SyncDir(piecesFolder)
}

// lookUp reports whether a claim is here, and whether all its pieces are.
func (s *shelf) lookUp(id hash) (known, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, known := s.claims[id]
	if known && len(s.absent) > 0 {
		for p := range piecesOf(c.Files...) {
			if s.absent[p] {
				return true, false
			}
		}
	}
	return known, known
}

func (s *shelf) layout(key string) *reprisev1.FileLayout {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.layouts[key]
}

func (s *shelf) all() []*claim {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.claims))
}

func (s *shelf) currentRun() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run
}

// read fills data with a piece, and checks it. One that it finds damaged is offered again by the other holders, who see a new run.
func (s *shelf) read(p piece, data []byte) error {
	file, err := s.fs.Open(p.path())
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, 0, int64(p.size)), data)
		err = errors.Join(err, file.Close())
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	sound := err == nil && p.is(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	if sound {
		delete(s.absent, p)
		return nil
	}
	if s.uses[p] > 0 && !s.absent[p] {
		s.absent[p] = true
		s.run++
	}
	return errAbsent
}

// drop deletes a claim, and the pieces that no other lists. It needs changing. Unless the archive has the files, others must stop counting on this copy.
func (s *shelf) drop(c *claim, archived bool) error {
	if known, _ := s.lookUp(c.id); !known {
		return nil
	} else if err := s.remove([]string{claimPath(c.id)}); err != nil {
		return err
	}
	s.mu.Lock()
	if delete(s.claims, c.id); !archived {
		s.run++
	}
	who := ownerOf(c.Owner)
	s.bytes[who] -= cost(proto.Size(c))
	s.remember(who, -memoryOf(c.FileClaim))
	for _, file := range c.Files {
		if key := keyOf(c.FileClaim, file); countDown(s.listings, key) {
			delete(s.layouts, key)
		}
	}
	var unused []string
	for p := range piecesOf(c.Files...) {
		s.account(owned{who, p}, func() { countDown(s.ownUses, owned{who, p}) })
		if countDown(s.uses, p) {
			unused = append(unused, p.path())
			delete(s.absent, p)
		}
	}
	s.mu.Unlock()
	// A claim that came back without its pieces would be taken for a loss.
	if err := s.fs.SyncDir(claimsFolder); err != nil {
		return err
	}
	return s.remove(unused)
}

func countDown[K comparable](counts map[K]int, key K) (last bool) {
	if counts[key]--; counts[key] > 0 {
		return false
	}
	delete(counts, key)
	return true
}

// collect deletes the loose pieces that nobody has wanted since a time.
func (s *shelf) collect(since time.Time) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	var stale []string
	s.mu.Lock()
	for o, wanted := range s.loose {
		if wanted.Before(since) {
			stale = append(stale, o.loosePath())
			s.account(o, func() { delete(s.loose, o) })
		}
	}
	s.mu.Unlock()
	return s.remove(stale)
}
