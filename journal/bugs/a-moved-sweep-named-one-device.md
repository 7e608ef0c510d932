# A moved sweep named one device, and lent its settings to another

- **Found by.** python/tests/
- **Showed.** A sweep began on one device and ended on one that reports no settings. The outcome named only the second, and its rows had the first one's settings.
- **Cause.** The outcome named its last piece's device, and the lack of settings was not noted as a change.
- **Fix.** A sweep's origin is derived from its rows, and no settings are noted like any others.
- **Test.** `test_a_sweep_that_moves_names_each_device_and_lends_no_settings`.
