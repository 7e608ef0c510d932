package grid

import (
	"slices"

	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// withholdWindows notes the owners who overload the workers. Results cannot be refused, so only this sheds the load of devices.
func (g *Grid) withholdWindows(owners []string) {
	if len(owners) > 0 && g.Rules().PostponesBookings() {
		g.pressure.backlogged.renew(owners, g.now(), 0)
	}
}

// postpones reports whether it has told a part to make a request again later. It keeps nothing of the request.
// A stated time cannot wait, and a window that is resumed is not new.
func (g *Grid) postpones(p *part, request *journalpb.Request) bool {
	if g.pressure.backlogged.inForce(p.job.info.Owner, g.now()) == nil {
		return false
	}
	books := BooksOf(request)
	if len(books) == 0 || slices.ContainsFunc(books, func(b *journalpb.Book) bool { return b.At != 0 || b.Resume != nil }) {
		return false
	}
	g.tell(&journalpb.Decision{Kind: &journalpb.Decision_Postponed{Postponed: books[0].Id}}, p)
	return true
}
