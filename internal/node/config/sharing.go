package config

import "github.com/reprise-grid/reprise/internal/journal/lane/placement"

// SharingWorkers returns among how many workers a local cluster divides a machine with that many cores.
// Where they outnumber both the cores and a lane's copies, most are spares, so those that the lanes prefer share it.
func (c *Cluster) SharingWorkers(cores int) int {
	if c.Workers > max(cores, placement.MostWorkers) {
		return min(c.Workers, placement.Copies*c.Lanes)
	}
	return max(1, c.Workers)
}
