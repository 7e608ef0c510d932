package lane

// newForEpochs is how long after it was added a lane may still lack workers.
const newForEpochs = 500

// staffNewLanes is for a leader that has yet to hear from every worker. Older lanes have theirs, heard or not.
func (c *controlDuties) staffNewLanes() {
	for id, config := range c.topology.Lanes {
		if id > 0 && config.AfterEpoch != 0 && config.AfterEpoch+newForEpochs > uint64(c.epoch) {
			for _, w := range c.roster.Staff(uint32(id), c.topology.Drained) {
				c.sendRoster(w)
			}
		}
	}
}
