package archive

import (
	"fmt"
	"net/url"
	"strings"
)

// CheckLocation refuses an S3 URL with a part that the S3 library ignores. It is for a location that is newly given.
// Open takes any, since a cluster of an earlier release may have one in its configuration or its origin.
func CheckLocation(location string) error {
	if !strings.HasPrefix(location, "s3://") {
		return nil
	}
	u, err := url.Parse(location)
	if err != nil {
		return fmt.Errorf("the archive's location is no URL: %w", err)
	}
	switch path := strings.Trim(u.Path, "/"); {
	case u.User != nil:
		return fmt.Errorf("the location of the archive in %s has credentials, which have no effect there; leave them out, and set them where the AWS SDK looks", u.Host)
	case u.Host == "":
		return fmt.Errorf("archive %q names no bucket; write s3://BUCKET?region=REGION", location)
	case path != "":
		return fmt.Errorf("archive %q has a path after its bucket, which has no effect. For a part of the bucket, write s3://%s?prefix=%s/&region=REGION; "+
			"an archive that was written with the path is at the same URL without it", location, u.Host, path)
	case u.Fragment != "":
		return fmt.Errorf("archive %q has a #, and what follows that has no effect; leave it out, or write %%23", location)
	}
	return nil
}
