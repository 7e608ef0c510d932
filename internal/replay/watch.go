package replay

import (
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// attach adds a watcher to those who follow the part already.
func (p *partReplay) attach(w Watcher) {
	listener, onMatch := p.player.listener, p.onMatch
	p.player.sent = w
	if follower, follows := w.(cell.Follower); follows {
		p.player.set.Follow(follower)
	}
	p.player.listener = func(in *model.Input) {
		if in.Kind == model.KindMarker {
			w.Waking(p.player.set.Wake())
		}
		if w.Input(in); listener != nil {
			listener(in)
		}
	}
	p.onMatch = func(digest model.CellDigest, records []byte) {
		if w.Block(digest, records); onMatch != nil {
			onMatch(digest, records)
		}
	}
}
