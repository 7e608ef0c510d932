package spans

import "github.com/reprise-grid/reprise/internal/core/model"

// tree is an AVL tree of disjoint entries. Each node knows the shortest and the longest entry below it,
// so that a search by length skips whole subtrees; the libraries' trees offer no such summary.
// Nodes name each other by index, which gives the garbage collector nothing to follow.
type tree struct {
	// pages hold the nodes, so that growing never copies them all.
	pages [][]node
	// unused leads, by left, through the nodes that can be used again.
	root, unused link
}

// link is a node's index. That of the first node, which is empty, stands for none.
type link uint32

type node struct {
	Entry
	shortest, longest model.Time
	left, right       link
	height            int8
}

const pageNodes = 1 << 12

func (t *tree) node(i link) *node { return &t.pages[i/pageNodes][i%pageNodes] }

func (t *tree) grow() link {
	if len(t.pages[len(t.pages)-1]) == pageNodes {
		t.pages = append(t.pages, make([]node, 0, pageNodes))
	}
	last := len(t.pages) - 1
	t.pages[last] = append(t.pages[last], node{})
	return link(last*pageNodes + len(t.pages[last]) - 1)
}

func (t *tree) firstEndingAfter(at model.Time) (first Entry, found bool) {
	for i := t.root; i != 0; {
		if n := t.node(i); n.End > at {
			first, found, i = n.Entry, true, n.left
		} else {
			i = n.right
		}
	}
	return first, found
}

// firstWithLength is logarithmic if one of its two bounds excludes nothing.
func (t *tree) firstWithLength(i link, from, least, most model.Time) (Entry, bool) {
	if i == 0 || t.node(i).longest < least || t.node(i).shortest > most {
		return Entry{}, false
	}
	n := t.node(i)
	if n.Start >= from {
		if e, found := t.firstWithLength(n.left, from, least, most); found {
			return e, true
		}
		if least <= n.Length() && n.Length() <= most {
			return n.Entry, true
		}
	}
	return t.firstWithLength(n.right, from, least, most)
}

func (t *tree) visit(i link, s Span, yield func(Entry) bool) bool {
	if i == 0 {
		return true
	}
	n := t.node(i)
	return (n.Start <= s.Start || t.visit(n.left, s, yield)) &&
		(!n.Overlaps(s) || yield(n.Entry)) &&
		(n.End >= s.End || t.visit(n.right, s, yield))
}

func (t *tree) insert(e Entry) {
	if t.pages == nil {
		t.pages = [][]node{make([]node, 1)}
	}
	added := t.unused
	if added == 0 {
		added = t.grow()
	}
	t.unused, *t.node(added) = t.node(added).left, node{Entry: e}
	t.root = t.change(t.root, e.Start, func(link) link { return added })
}

// resize gives the entry with that start another span, which must leave the order as it is.
func (t *tree) resize(start model.Time, to Span) {
	t.root = t.change(t.root, start, func(i link) link {
		t.node(i).Span = to
		return i
	})
}

func (t *tree) delete(start model.Time) { t.root = t.change(t.root, start, t.unlink) }

// unlink returns a subtree without its top entry.
func (t *tree) unlink(i link) link {
	n := t.node(i)
	if n.left == 0 || n.right == 0 {
		child := max(n.left, n.right)
		n.left, t.unused = t.unused, i
		return child
	}
	next := n.right
	for t.node(next).left != 0 {
		next = t.node(next).left
	}
	n.Entry = t.node(next).Entry
	n.right = t.change(n.right, n.Start, t.unlink)
	return i
}

// change replaces the subtree whose top has that start, or the empty one where it would be, and returns the new top.
func (t *tree) change(i link, start model.Time, replace func(link) link) link {
	switch n := t.node(i); {
	case i == 0 || start == n.Start:
		i = replace(i)
	case start < n.Start:
		n.left = t.change(n.left, start, replace)
	default:
		n.right = t.change(n.right, start, replace)
	}
	if i == 0 {
		return 0
	}
	switch n, lean := t.node(i), t.lean(i); {
	case lean > 1:
		if t.lean(n.right) < 0 {
			n.right = t.rotateRight(n.right)
		}
		return t.rotateLeft(i)
	case lean < -1:
		if t.lean(n.left) > 0 {
			n.left = t.rotateLeft(n.left)
		}
		return t.rotateRight(i)
	}
	return t.summarise(i)
}

func (t *tree) lean(i link) int8 {
	return t.node(t.node(i).right).height - t.node(t.node(i).left).height
}

func (t *tree) rotateLeft(i link) link {
	top := t.node(i).right
	t.node(i).right = t.node(top).left
	t.node(top).left = t.summarise(i)
	return t.summarise(top)
}

func (t *tree) rotateRight(i link) link {
	top := t.node(i).left
	t.node(i).left = t.node(top).right
	t.node(top).right = t.summarise(i)
	return t.summarise(top)
}

func (t *tree) summarise(i link) link {
	n := t.node(i)
	n.height, n.shortest, n.longest = 1, n.Length(), n.Length()
	for _, child := range [...]link{n.left, n.right} {
		if c := t.node(child); child != 0 {
			n.height, n.shortest, n.longest = max(n.height, c.height+1), min(n.shortest, c.shortest), max(n.longest, c.longest)
		}
	}
	return i
}
