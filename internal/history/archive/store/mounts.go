package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Nodes on one machine cannot show each other that a mount is missing, but the machine's own settings may.

const settingsFolder, presentMounts = "/etc", "/proc/self/mounts"

// checkMounted comes before a folder becomes an archive. It passes over what it cannot read.
func checkMounted(folder, settings, present string) error {
	mounted := mountPoints(present)
	if _, err := os.Stat(filepath.Join(folder, ProbedKey)); err == nil || mounted == nil {
		return nil
	}
	folder = resolved(folder)
	for point, planned := range plannedMounts(settings) {
		// Links are followed only where nothing is mounted, since another mount may hang.
		if slices.Contains(mounted, point) {
			continue
		} else if point = resolved(point); within(folder, point) &&
			!slices.ContainsFunc(mounted, func(other string) bool { return within(folder, other) && within(other, point) }) {
			return fmt.Errorf("%s lies under %s, which %s lists, and which is not mounted; mount it, or remove it from there", folder, point, planned)
		}
	}
	return nil
}

func within(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

// plannedMounts returns the points that fstab, the operator's systemd units and autofs list, each with its file.
func plannedMounts(settings string) map[string]string {
	planned := map[string]string{}
	add := func(pattern string, points func(file string) []string) {
		files, _ := filepath.Glob(filepath.Join(settings, pattern))
		for _, file := range files {
			for _, point := range points(file) {
				planned[point] = file
			}
		}
	}
	add("fstab", mountPoints)
	add("systemd/system/*.mount", unitPoints)
	for _, maps := range []string{"auto.*", "auto.master.d/*.autofs"} {
		add(maps, func(file string) []string { return pathsIn(file, 0) })
	}
	return planned
}

func mountPoints(table string) []string { return pathsIn(table, 1) }

// pathsIn returns the absolute paths in one column of a table.
func pathsIn(table string, column int) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[column]) {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[column], `\040`, " ")))
		}
	}
	return points
}

func unitPoints(unit string) (points []string) {
	text, _ := os.ReadFile(unit)
	for line := range strings.Lines(string(text)) {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" && filepath.IsAbs(strings.TrimSpace(value)) {
			points = append(points, filepath.Clean(strings.TrimSpace(value)))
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
