# The release archive's pages had dead links

Five links led to Go sources and programs that `scripts/release` left out. It now adds whatever the pages link to. The `release` check of `.ci/run` runs `TestEveryLinkResolves` on the unpacked archive.

**Found by.** It was a known limit of the second release, and a tester of that release showed it.
