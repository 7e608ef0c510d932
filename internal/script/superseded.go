package script

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// A resume saves again what its record has later versions of. To log those would set the job's output back, until the resume had caught up.
// So it holds them, and logs one only if that turns out to be the script's last.

// holdsBack keeps a copy of a save that the record has a later one for.
func (h *host) holdsBack(ctx context.Context, asked *request) (bool, error) {
	if asked.Op != record.OpSave || h.act == nil || h.share != nil || !h.playback.supersedes(asked.Strand, asked.Name) {
		return false, nil
	}
	kept := &request{Name: asked.Name}
	err := kept.spool(h.options.Hosted.Folder, func(to io.Writer) error {
		_, err := io.Copy(to, io.NewSectionReader(endingReader{ctx, asked.passed}, 0, asked.File.Size))
		return err
	})
	if earlier, had := h.heldBack.Swap(asked.Name, kept); had {
		earlier.(*request).closeFile()
	}
	h.follows(&asked.Entry)
	return true, err
}

// release drops the copies, and a sandbox's folder.
func (h *host) release() {
	if h.folder != nil {
		_ = h.folder.Close() // It was only read.
	}
	for _, kept := range h.heldBack.Range {
		kept.(*request).closeFile()
	}
}

func (h *host) holdsAny() bool {
	for range h.heldBack.Range {
		return true
	}
	return false
}

// saveAgain logs a save, and gives the job its file if that was held back.
func (h *host) saveAgain(ctx context.Context, e record.Entry) error {
	again, file := &request{Entry: e, Name: e.File.Name}, *e.File
	if found, held := h.heldBack.Load(file.Name); held {
		kept := found.(*request)
		if err := kept.hashFile(ctx); err != nil {
			return err
		} else if kept.File.SHA256 == file.SHA256 {
			again.content = kept.content
		}
	}
	if _, err := h.act(ctx, again); err != nil {
		return err
	} else if again.File == nil {
		return fmt.Errorf("the cluster would not take the output %s: %s", file.Name, again.Answer)
	}
	h.outputs.log(&file)
	return nil
}

// supersedes reports whether the record's last save of a name is yet to come, for a strand that has not gone beyond the record.
func (p *playback) supersedes(strand, name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, outer := range lineage(strand) {
		if p.beyond[outer[:strings.LastIndexByte(outer, '/')]] {
			return false
		}
	}
	last, saved := p.lastSaves[name]
	return saved && p.awaited(last)
}

// advance notes a request that the record lacks. A new command, value or step takes its strand beyond the record.
func (p *playback) advance(asked *request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	isWork := asked.Op == record.OpSubmit || asked.Op == record.OpEmit || asked.Op == record.OpStep && p.within[asked.Name] == nil
	if isWork && len(p.lastSaves) > 0 && asked.Position >= p.ends[asked.Strand] {
		p.beyond[strings.TrimSuffix(asked.Strand, "/emit")] = true
	}
}
