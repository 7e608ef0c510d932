package grid

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// tokenChanges lets a gateway keep its copy of the tokens current without reading them all.
type tokenChanges struct {
	// mark is the sum of the tokens' digests, so it is the same on every host, however each came by them.
	mark uint64
	// log holds each token as it was set, and lengthAt how long it was at each mark.
	log      []*journalpb.Token
	lengthAt map[uint64]int
}

func tokenDigest(t *journalpb.Token) uint64 {
	sum := sha256.Sum256(model.Marshal(t))
	return binary.LittleEndian.Uint64(sum[:])
}

func (g *Grid) setToken(t *journalpb.Token) {
	c := &g.tokenChanges
	if old, replaced := g.tokens.Set(t.Id, t); replaced {
		c.mark -= tokenDigest(old)
	}
	if c.lengthAt == nil {
		c.lengthAt = map[uint64]int{}
	}
	c.mark, c.log = c.mark+tokenDigest(t), append(c.log, t)
	c.lengthAt[c.mark] = len(c.log)
}

func (g *Grid) answerTokens(q *journalpb.Query, answer *journalpb.Answer) {
	c := &g.tokenChanges
	answer.TokensMark = c.mark
	if q.TokenId != "" {
		if t, known := g.tokens.Get(q.TokenId); known {
			answer.Tokens = []*journalpb.Token{t}
		}
	} else if length, known := c.lengthAt[q.TokensSince]; known {
		answer.Tokens, answer.TokensPartial = slices.Clip(c.log[length:]), true
	} else {
		answer.Tokens = g.tokens.Values()
	}
}
