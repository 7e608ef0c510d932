package bearer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Table holds tokens. Answers to queries share them, so none is changed in place. The zero value is empty.
type Table struct {
	byID btree.Map[string, *journalpb.Token]
	// People hold names: those who have logged in, and those whose plain tokens have lapsed.
	People btree.Map[string, *journalpb.Person]

	// The rest lets a gateway keep its copy current without reading all tokens, and is not saved.
	// mark is the sum of the tokens' digests, so it is the same on every host, however each came by them.
	mark uint64
	// log holds the latest tokens as they were set, and lengthAt how long it was at each mark.
	log      []*journalpb.Token
	lengthAt map[uint64]int
}

func digest(t *journalpb.Token) uint64 {
	sum := sha256.Sum256(model.Marshal(t))
	return binary.LittleEndian.Uint64(sum[:])
}

// All returns the tokens in order of their ids.
func (b *Table) All() []*journalpb.Token { return b.byID.Values() }

// Get returns the token with an id, or nil.
func (b *Table) Get(id string) *journalpb.Token {
	t, _ := b.byID.Get(id)
	return t
}

// Set adds or replaces a token without any check.
func (b *Table) Set(t *journalpb.Token) {
	if old, replaced := b.byID.Set(t.Id, t); replaced {
		b.mark -= digest(old)
	}
	if b.lengthAt == nil || len(b.log) > 2*b.byID.Len() {
		b.log, b.lengthAt = nil, map[uint64]int{}
	}
	b.mark, b.log = b.mark+digest(t), append(b.log, Listed(t))
	b.lengthAt[b.mark] = len(b.log)
}

// remove starts the log again, since only a whole list shows that a token has gone.
func (b *Table) remove(t *journalpb.Token) {
	b.byID.Delete(t.Id)
	b.mark -= digest(t)
	b.log, b.lengthAt = nil, map[uint64]int{b.mark: 0}
}

// Grant reports whether it added a token. It reuses no id and takes no lapsed token, so a repeated grant cannot undo a revocation.
func (b *Table) Grant(t *journalpb.Token, now int64) bool {
	if _, taken := b.byID.Get(t.Id); taken || Lapsed(t, now) {
		return false
	}
	b.Set(t)
	return true
}

// Revoke reports whether it ended a token.
func (b *Table) Revoke(id string) bool {
	t, known := b.byID.Get(id)
	if !known || t.Revoked {
		return false
	}
	t = proto.CloneOf(Listed(t))
	t.Revoked = true
	b.Set(t)
	return true
}

// Step sets a login's token if its revision is the next, and reports whether it did.
// A revoked login is kept, so that no late step brings it back, and so many spare ones leave room for others.
func (b *Table) Step(t *journalpb.Token, now int64, spare int) bool {
	old, known := b.byID.Get(t.Id)
	if old.GetRevoked() || old.GetLogin().GetRevision()+1 != t.Login.GetRevision() || known && old.Login == nil ||
		Lapsed(t, now) || !known && !b.makeRoom(t.User, now, spare) {
		return false
	}
	b.Set(t)
	return true
}

// makeRoom reports whether a person may have another login. At the limit, it drops the one that expired first.
func (b *Table) makeRoom(user string, now int64, spare int) bool {
	var count int
	var oldest *journalpb.Token
	for _, t := range b.All() {
		if t.User == user && t.Login != nil {
			if t.Revoked && spare > 0 {
				count, spare = count-1, spare-1
			}
			if count++; oldest == nil || t.Expires < oldest.Expires {
				oldest = t
			}
		}
	}
	if count >= MaxLogins && Expired(oldest, now) {
		b.remove(oldest)
		return true
	}
	return count < MaxLogins
}

// Sweep drops the tokens that have lapsed.
func (b *Table) Sweep(now int64) {
	for _, t := range b.All() {
		if Lapsed(t, now) {
			b.keepName(t)
			b.remove(t)
		}
	}
}

// Answer fills in the answer to a query for tokens.
func (b *Table) Answer(q *journalpb.Query, answer *journalpb.Answer) {
	answer.TokensMark = b.mark
	if q.Person != nil {
		answer.Person, _ = b.People.Get(cmp.Or(b.NameOf(q.Person), q.Person.User))
	}
	if q.TokenId != "" {
		if t, known := b.byID.Get(q.TokenId); known {
			answer.Tokens = []*journalpb.Token{t}
		}
	} else if length, known := b.lengthAt[q.TokensSince]; known {
		answer.Tokens, answer.TokensPartial = slices.Clip(b.log[length:]), true
	} else {
		for _, t := range b.All() {
			answer.Tokens = append(answer.Tokens, Listed(t))
		}
	}
}
