package script

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// marks tells a resume which of its changes of files an earlier start has made already. See _script/repeats.py.
// It is safe for concurrent use.
type marks struct {
	playback *playback
	link     *link
	began    time.Time
	// earlier has the earlier starts' marks, by kind and file, and then by strand.
	earlier map[[2]string]map[string]record.Mark

	mu     sync.Mutex
	logged map[[3]string]bool
	// reached has the strands of the steps that this start has come to, and whether the record has their results.
	reached map[string]bool
	// inherited has the size in which this start first saw each path, or 0 once it has made that anew.
	inherited map[string]int64
	// doubled has the offset of the first repeated addition to each path.
	doubled map[string]int64
}

func newMarks(r *record.Record, p *playback, l *link) *marks {
	m := &marks{
		playback: p, link: l, began: time.Now(), earlier: map[[2]string]map[string]record.Mark{},
		logged: map[[3]string]bool{}, reached: map[string]bool{}, inherited: map[string]int64{}, doubled: map[string]int64{},
	}
	for _, mark := range r.Marks {
		switch key := [2]string{mark.Kind, mark.File}; {
		case mark.Kind == record.Doubled:
			m.doubled[mark.File] = mark.Size
		case m.earlier[key] == nil:
			m.earlier[key] = map[string]record.Mark{mark.Strand: mark}
		default:
			m.earlier[key][mark.Strand] = mark
		}
	}
	return m
}

// setting is nil if the script's files end with it.
func (m *marks) setting() any {
	if m == nil {
		return nil
	}
	return map[string]any{"began_ns": m.began.UnixNano(), "follows": len(m.earlier)+len(m.playback.earlier) > 0}
}

func (m *marks) reach(step string, isFinished bool) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.reached[step] = isFinished
	}
}

// fileQuestion is the body of an opFile. Its mark names the file in any folder, and Path is where that lies now.
type fileQuestion struct {
	record.Mark
	Path []byte `json:"path"`
	// Piece is sought from the offset Size up to End.
	Piece []byte `json:"piece"`
	End   int64  `json:"end"`
}

// hasPiece reports whether the piece begins the range or one of its lines. Of a long range, it reads the end.
func (q *fileQuestion) hasPiece() bool {
	const mostBytes = 16 << 20
	text := make([]byte, min(max(q.End-q.Size, 0), mostBytes))
	n, _ := reopened(q.Path).ReadAt(text, q.End-int64(len(text))) // What cannot be read has no piece.
	return bytes.HasPrefix(text[:n], q.Piece) || bytes.Contains(text[:n], append([]byte("\n"), q.Piece...))
}

// answer serves an opFile. The owner is the step within which the asking strand runs, or else the main strand.
func (m *marks) answer(ctx context.Context, asked *request, owner string) (any, error) {
	var q fileQuestion
	if err := json.Unmarshal(asked.Body, &q); err != nil || m == nil {
		return nil, err
	}
	q.Strand = owner
	path := strings.ToValidUTF8(string(q.Path), "?")
	switch asked.Name {
	case "mark":
		return m.mark(ctx, q.Mark)
	case "earlier":
		return m.earlier[[2]string{q.Kind, q.File}][owner].State, nil
	case "has":
		return q.hasPiece(), nil
	case "doubles":
		return nil, m.double(ctx, path, q.Size)
	case "hash": // A process that closes a file loses its locks on it, so the script does not read it.
		if file, err := readLocal(string(q.Path)); err == nil {
			return file.SHA256()[:20], nil
		}
		return "", nil
	case "stop":
		return nil, fmt.Errorf("at %s, %s is not as an unbroken run would have it, since the job had already changed it when it was interrupted; "+
			"resume in a new folder that has only the files with which the job began", asked.Line, path)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch asked.Name {
	case "inherited":
		if _, seen := m.inherited[path]; !seen {
			m.inherited[path] = q.Size
		}
		return m.inherited[path], nil
	case "cut":
		if size, seen := m.inherited[path]; !seen || q.Size < size {
			m.inherited[path] = q.Size
		}
		if from := m.doubled[path]; from > 0 && q.Size <= from {
			delete(m.doubled, path)
			m.link.post(logged(record.MarkName, record.Mark{Kind: record.Doubled, File: path}))
		}
	case "doubled":
		return m.doubled[path], nil
	case "all doubled":
		return slices.Collect(maps.Keys(m.doubled)), nil
	case "behind":
		return m.reached[owner] || m.playback.isBehind(asked.Strand, owner), nil
	case "awaited":
		return m.awaits(q.Kind, q.File), nil
	}
	return nil, nil
}

// mark returns an earlier start's mark in place of a new one, or else logs that.
func (m *marks) mark(ctx context.Context, mark record.Mark) (*record.Mark, error) {
	if earlier, found := m.earlier[[2]string{mark.Kind, mark.File}][mark.Strand]; found {
		return &earlier, nil
	}
	key := [3]string{mark.Kind, mark.File, mark.Strand}
	m.mu.Lock()
	isLogged := m.logged[key]
	m.logged[key] = true
	m.mu.Unlock()
	switch {
	case isLogged:
	case mark.Kind == record.Appends: // Nothing else need show that the script came so far.
		_, err := m.link.confirm(ctx, logged(record.MarkName, mark))
		return nil, err
	default:
		m.link.post(logged(record.MarkName, mark))
	}
	return nil, nil
}

// double returns once later starts will know of a repeated addition, as they may skip the step that makes it.
func (m *marks) double(ctx context.Context, path string, offset int64) (err error) {
	m.mu.Lock()
	isFirst := m.doubled[path] == 0
	if isFirst {
		m.doubled[path] = offset
	}
	m.mu.Unlock()
	if isFirst {
		_, err = m.link.confirm(ctx, logged(record.MarkName, record.Mark{Kind: record.Doubled, File: path, Size: offset}))
	}
	return err
}

// awaits reports whether a step that this start has yet to reach has marked a file.
func (m *marks) awaits(kind, file string) bool {
	for strand := range m.earlier[[2]string{kind, file}] {
		if _, isReached := m.reached[strand]; !isReached && strand != record.MainStrand && !m.playback.isSkipped(strand) {
			return true
		}
	}
	return false
}

// stillDoubled lists the files that have repeated additions.
func (m *marks) stillDoubled() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.doubled)), func(path string) bool {
		_, err := os.Stat(path)
		return m.doubled[path] == 0 || err != nil
	})
}

// isBehind reports whether an earlier start came further in a strand, as far as the requests within its owner show.
func (p *playback) isBehind(strand, owner string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isDue := func(e *record.Entry) bool {
		return e != nil && p.awaited(e.Place) && !p.mayDiffer(e) && !isWorkers(e) && e.Op != record.OpOrder
	}
	for _, outer := range append(lineage(strand), record.MainStrand) {
		for _, each := range []string{outer, outer + "/emit"} {
			if isWithin(each, owner) && isDue(p.entries[record.Place{Strand: each, Position: p.ends[each] - 1}]) {
				return true
			}
		}
	}
	if strand == record.MainStrand {
		return slices.ContainsFunc(p.earlier, func(e record.Entry) bool { return isDue(&e) })
	}
	return slices.ContainsFunc(p.within[strand], isDue)
}

func (p *playback) isSkipped(strand string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(lineage(strand), func(outer string) bool { return p.skipped[outer] })
}
