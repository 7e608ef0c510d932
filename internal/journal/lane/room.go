package lane

import (
	"fmt"
	"slices"
)

// cellBytes returns the memory that one copy of every cell takes.
func (c *controlDuties) cellBytes() (held int64) {
	for lane := range c.reports {
		held += int64(c.report(lane).GetCellBytes())
	}
	return held
}

// shortage says why some new jobs must wait, or is empty. Nothing of this is journaled: a submission that waits has not reached the lane.
func (c *controlDuties) shortage() string {
	held := c.cellBytes()
	if held <= c.room || c.room == 0 {
		return ""
	}
	return fmt.Sprintf("jobs hold %d MiB, and the workers have room for %d MiB if one is lost; "+
		"owners who hold a fair share start more when others end, or with more workers or a higher node_memory_mib", held>>20, c.room>>20)
}

// noRoomFor says why an offer must wait for the workers, or is empty.
func (l *leader) noRoomFor(inputs []byte) string {
	c, isControl := l.duties.(*controlDuties)
	if !isControl {
		return ""
	}
	shortage := c.shortage()
	if shortage == "" && len(c.crowding) == 0 {
		return ""
	}
	switch submit := submissionIn(inputs); {
	case submit == nil:
		return ""
	case slices.Contains(c.crowding, submit.Owner):
		return fmt.Sprintf("the busy jobs of %s already get under a hundredth of a core each; more start when some of them end, or with more workers", submit.Owner)
	case shortage != "" && c.roster.UnderShare(submit.Owner, c.cellBytes(), c.room):
		return ""
	}
	return shortage
}
