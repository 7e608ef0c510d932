package bearer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// Whoever has a name has its jobs. So a name stays with its holder, also after their tokens have ended, until an operator frees it.

// SamePerson compares issuers and subjects, whatever the names. known may be nil.
func SamePerson(known, p *journalpb.Person) bool {
	return known.GetIssuer() != "" && known.Issuer == p.Issuer && known.Subject == p.Subject
}

// NameOf returns the name that a person has, or nothing. One who took several before semantics 5 has p.User, if that is among them.
func (b *Table) NameOf(p *journalpb.Person) (name string) {
	if known, _ := b.People.Get(p.User); SamePerson(known, p) {
		return p.User
	}
	b.People.Scan(func(_ string, known *journalpb.Person) bool {
		if SamePerson(known, p) {
			name = known.User
		}
		return name == ""
	})
	return name
}

// MayName reports whether a login may have its person's name. A person keeps their first. A name that is in use goes to a newcomer
// only if an operator has freed it, or if they hold it, by having shown one of its tokens.
func (b *Table) MayName(p *journalpb.Person, holds, isProject bool) bool {
	if name := b.NameOf(p); name != "" {
		return name == p.User
	}
	known, _ := b.People.Get(p.User)
	if holds {
		return known.GetIssuer() != p.Issuer // An issuer tells its own people apart.
	}
	return known.GetFree() || known == nil && !isProject && !b.hasTokens(p.User)
}

func (b *Table) hasTokens(name string) bool {
	return slices.ContainsFunc(b.All(), func(t *journalpb.Token) bool { return t.User == name && t.Joins == "" })
}

// HasLogin reports whether a person has a valid login for which the provider has vouched after some time.
func (b *Table) HasLogin(name string, after, now int64) bool {
	return slices.ContainsFunc(b.All(), func(t *journalpb.Token) bool {
		return t.User == name && t.Login.GetConfirmed() > after && !t.Revoked && !Expired(t, now)
	})
}

// MayRenew reports whether a person has a login that has not ended, though it may have expired.
func (b *Table) MayRenew(name string, now int64) bool {
	return b.HasLogin(name, 0, now-int64(Retention))
}

// HasLeft reports whether a name is that of a person whose logins have all lapsed. One that was logged out lapses no sooner than any other.
func (b *Table) HasLeft(name string, now int64) bool {
	person, _ := b.People.Get(name)
	return person.GetIssuer() != "" && !slices.ContainsFunc(b.All(), func(t *journalpb.Token) bool {
		return t.User == name && t.Login != nil && !Lapsed(t, now)
	})
}

// IsValidAndPlain reports whether a token holds now, on an operator's word alone.
func (b *Table) IsValidAndPlain(id string, now int64) bool {
	t := b.Get(id)
	return t != nil && t.Login == nil && !t.Revoked && !Expired(t, now)
}

// MayAddName is MayName under semantics 4, where a person could have many names, and a new issuer gave them all out anew.
func (b *Table) MayAddName(p *journalpb.Person, holds bool) bool {
	switch known, _ := b.People.Get(p.User); {
	case known == nil:
		return holds || !b.hasTokens(p.User)
	case known.Issuer == "":
		return holds || known.Free
	default:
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

// DropProjects takes a person out of those of their logins, and forgets any refusal.
func (b *Table) DropProjects(name string) {
	if p, known := b.People.Get(name); known {
		p = proto.CloneOf(p)
		p.Projects, p.Refused = nil, false
		b.People.Set(name, p)
	}
}
