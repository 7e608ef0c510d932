# A vendor's own gate was replaced by others

**How it showed.** A served backend's native gate was missing from its target. Ten of them reached the device as 50 other gates.

**Found by.** An independent tester (a model).

**Cause.** The description kept only standard gates, the exporter renamed all others, and the listing expanded them.

**Fix.** All three keep a gate that the device declares as its own. See [native gates](../native-gates.md).

**Test.** `python/tests/test_vendors.py`, and `TestADevicesOwnGateIsListedByNameWithItsDefinition`.
