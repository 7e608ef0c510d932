package overview

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// These are as in deploy/alerts.yml.
const slowSyncMs, mostArchiveLag = 100, 20 * time.Second

// judgeStorage names slow disks, and the lanes of which a restore would lose much.
func (s survey) judgeStorage() {
	var slow []string
	lags := map[uint32]time.Duration{}
	for _, node := range s.Nodes {
		if node.Up && node.SyncMs > slowSyncMs {
			slow = append(slow, node.Node)
		}
		for _, r := range node.Replicas {
			lag := time.Duration(r.GetArchiveLagSeconds()) * time.Second
			if least, known := lags[r.Lane]; node.Up && r.ArchiveLagSeconds != nil && (!known || lag < least) {
				lags[r.Lane] = lag
			}
		}
	}
	if len(slow) > 0 {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the log's writes take over %d ms on %s, which delays inputs; check those disks", slowSyncMs, NodeList(slow)))
	}
	if maps.DeleteFunc(lags, func(_ uint32, lag time.Duration) bool { return lag <= mostArchiveLag }); len(lags) > 0 {
		s.Problems = append(s.Problems, fmt.Sprintf("the archive is up to %v behind in %s, and a restore would lose that much; if no other problem gives the cause, check the speed of the store and its link",
			slices.Max(slices.Collect(maps.Values(lags))), LaneList(slices.Sorted(maps.Keys(lags)))))
	}
}
