package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Nodes on one machine cannot show each other that a mount is missing, but the machine's own table of mounts may.

const plannedMounts, presentMounts = "/etc/fstab", "/proc/self/mounts"

// checkMounted comes before a folder becomes an archive. It passes if either table cannot be read.
func checkMounted(folder, planned, present string) error {
	mounted := mountPoints(present)
	if _, err := os.Stat(filepath.Join(folder, ProbedKey)); err == nil || mounted == nil {
		return nil
	}
	folder = resolved(folder)
	for _, point := range mountPoints(planned) {
		// Links are followed only where nothing is mounted, since another mount may hang.
		if slices.Contains(mounted, point) {
			continue
		} else if point = resolved(point); within(folder, point) &&
			!slices.ContainsFunc(mounted, func(other string) bool { return within(folder, other) && within(other, point) }) {
			return fmt.Errorf("%s lies under %s, which %s lists, and which is not mounted; mount it, or remove that line", folder, point, planned)
		}
	}
	return nil
}

func within(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

// resolved follows the links in as much of a path as exists.
func resolved(path string) string {
	if found, err := filepath.EvalSymlinks(path); err == nil {
		return found
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}
