package bearer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Whoever has a name has its jobs. So a name stays with its holder, also after their tokens have ended, until an operator frees it.

// MayName reports whether a login may have its person's name. One who has shown a token of that name holds it, unless it is another identity's.
func (b *Table) MayName(p *journalpb.Person, holds bool) bool {
	switch known, _ := b.People.Get(p.User); {
	case known == nil:
		return holds || !slices.ContainsFunc(b.All(), func(t *journalpb.Token) bool { return t.User == p.User && t.Joins == "" })
	case known.Issuer == "":
		return holds || known.Free
	default: // Only an operator can change the issuer, whose subjects are its own.
		return known.Issuer != p.Issuer || known.Subject == p.Subject
	}
}

// keepName precedes the removal of a token, which may be the last sign of its name.
func (b *Table) keepName(t *journalpb.Token) {
	if _, known := b.People.Get(t.User); !known && t.Joins == "" {
		b.People.Set(t.User, &journalpb.Person{User: t.User})
	}
}

// Free gives a name to the next login with it.
func (b *Table) Free(name string) { b.People.Set(name, &journalpb.Person{User: name, Free: true}) }

// DropProjects takes a person out of those of their logins.
func (b *Table) DropProjects(name string) {
	if p, known := b.People.Get(name); known {
		p = proto.CloneOf(p)
		p.Projects = nil
		b.People.Set(name, p)
	}
}
