package lane

import "github.com/reprise-grid/reprise/internal/gen/journalpb"

// stateRoom tells the grid, once in a term, how much of this node's memory it may fill. The rest is for the lanes, readers and garbage.
func (c *controlDuties) stateRoom() {
	if !c.work.roomStated && c.MemoryBytes > 0 && c.switched() && c.raft.Writable() {
		c.work.roomStated = true
		c.control(&journalpb.Control{Kind: &journalpb.Control_Room{Room: c.MemoryBytes / 2}})
	}
}
