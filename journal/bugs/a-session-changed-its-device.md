# A session changed its device in silence

- **Showed.** After a failover between a calibration and its experiment, a corrected ⟨Z⟩ was 0.806 instead of 1.
- **Cause.** Each window was booked on the whole domain, and the primitives dropped the device and its `noisy` mark.
- **Fix.** [A session keeps its device](../sessions-keep-their-device.md), and every result names it, its settings and its mark.
- **Test.** `test_provenance.py`, and `TestEachResultHasTheSettingsThatItWasMadeUnder`.
- **Cost and limits.** Work waits while its device is down. A session that an earlier release opened runs its old program, and still moves.
