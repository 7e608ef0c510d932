package gateway

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	conditions "github.com/reprise-grid/reprise/internal/history/search"
)

// conditionsOf reads the page's search as `reprise jobs` would. Words that are no condition are looked for in names.
func conditionsOf(text string) []string {
	if text == "" {
		return nil
	} else if _, err := conditions.Parse([]string{text}, time.Now()); err == nil || strings.ContainsAny(text, "=<>~") {
		return []string{text}
	}
	where := fmt.Sprintf("name ~ %[1]q or owner ~ %[1]q or group ~ %[1]q", text)
	if id, err := strconv.ParseUint(text, 10, 64); err == nil {
		where += fmt.Sprint(" or id = ", id)
	}
	return []string{where}
}
