# `init` took an address twice

**How it showed.** `init` wrote a cluster in which two journal nodes had one address, or one's API port was another's mesh port. Such a cluster cannot start whole, and its founders must never be edited. A provider could be named twice too.

**Found by.** A tester, on the running system.

**Cause.** Only `add-journal` compared addresses.

**Fix.** A founding refuses both, before it writes anything. A file that is loaded is not checked, since it lists removed nodes, whose addresses are free again.

**Test.** `TestInitRefusesAnAddressOrAProviderTwice`.
