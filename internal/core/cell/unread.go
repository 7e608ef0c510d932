package cell

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// Borrowed results come all at once, though the job's came at its device's pace. So they wait as the loan had them, packed,
// and take none of the mailboxes' room. One message holds a command's consecutive shots, and each is decoded as it is delivered.

// firstUnread returns the first item that a message holds, and its size.
func (m *message) firstUnread() (item model.Item, size int) {
	size, err := item.Read(m.unread.Bytes())
	if err != nil { // only from a damaged checkpoint
		return model.Item{}, m.unread.Len()
	}
	return item, size
}

// continues reports whether a message is a borrowed shot that can join the one before it, which may be nil.
func (m *message) continues(before *message) bool {
	if m.unread == nil || m.last || before == nil || before.unread == nil || before.command != m.command || before.kind != m.kind {
		return false
	}
	settings, _ := m.settings.AsString()
	earlier, _ := before.settings.AsString()
	return settings == earlier
}

// splitUnread takes the first shot out of a message that holds several. It returns nil for any other.
func (c *Cell) splitUnread(m *message) *message {
	if m.unread == nil {
		return nil
	}
	_, size := m.firstUnread()
	if size == m.unread.Len() {
		return nil
	}
	first := c.newMessage(*m)
	first.next, first.cause, first.unread = nil, m.cause, bytes.NewBuffer(slices.Clone(m.unread.Next(size)))
	return first
}

// read gives a message that holds one borrowed result its value.
func (c *Cell) read(m *message) {
	item, _ := m.firstUnread()
	m.key, m.noisy, m.unread = int64(item.Key), item.Flags&model.FlagNoisy != 0, nil
	if value, _, refusal := c.decode(item.Payload, resultEncoding(item.Flags)); refusal != noReason {
		m.reason = refusal
	} else {
		m.value, m.fingerprint = value, xxhash.Sum64(item.Payload)
	}
}

// walkKind covers a message's kind, and what it holds unread. The first rules had no room for that.
func (m *message) walkKind(k *codec) {
	const withUnread = kindExit + 1
	kind, packed := m.kind, []byte(nil)
	if m.unread != nil {
		kind, packed = kind+withUnread, m.unread.Bytes()
	}
	bounded(k, &kind, kindMessage, kindExit+withUnread)
	if m.kind = kind % withUnread; kind < withUnread {
		return
	}
	if k.bytes(&packed); k.loading() {
		m.unread = bytes.NewBuffer(packed)
	}
}
