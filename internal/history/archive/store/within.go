package store

import (
	"net/url"
)

// Within returns the location of the objects that lie under a prefix, which ends with a slash.
func Within(location, prefix string) string {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" {
		return location + "/" + prefix
	}
	query := u.Query()
	query.Set("prefix", query.Get("prefix")+prefix)
	u.RawQuery = query.Encode()
	return u.String()
}
