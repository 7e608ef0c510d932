package gateway

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	conditions "github.com/reprise-grid/reprise/internal/history/search"
)

// conditionsOf reads the page's search as `reprise jobs` would. Words that are no condition are looked for in names.
func conditionsOf(text string) []string {
	if text == "" {
		return nil
	} else if tags := asTags(text); tags != nil {
		return tags
	} else if _, err := conditions.Parse([]string{text}, time.Now()); err == nil || strings.ContainsAny(text, "=<>~") {
		return []string{text}
	}
	where := fmt.Sprintf("name ~ %[1]q or owner ~ %[1]q or group ~ %[1]q", text)
	if id, err := strconv.ParseUint(text, 10, 64); err == nil {
		where += fmt.Sprint(" or id = ", id)
	}
	return []string{where}
}

var (
	shownTag = regexp.MustCompile(`^([^\s=!<>~()"']+)=([^=].*)$`)
	joined   = regexp.MustCompile(`(?i) (and|or) `)
)

// asTags reads tags as the page shows them, such as "molecule=H2, basis=sto-3g". It returns nil for other text, or if a name is a field's.
func asTags(text string) (where []string) {
	for each := range strings.SplitSeq(text, ", ") {
		tag := shownTag.FindStringSubmatch(each)
		if tag == nil || joined.MatchString(each) {
			return nil
		} else if _, err := conditions.Parse(tag[1:2], time.Time{}); err == nil {
			return nil
		}
		where = append(where, conditions.Equals("tags."+tag[1], tag[2]))
	}
	return where
}
