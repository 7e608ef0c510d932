# One silent device kept its whole agent from starting

- **Showed.** No device of the provider appeared.
- **Found by.** A tester of the second release.
- **Cause.** The start waited for every first check without limit, and a check that hung was never tried again.
- **Fix.** A check is given up after 30 s, and its device is down until a later one passes.
- **Test.** `TestASilentDeviceStartsDownAndIsAskedAgain`.
- **Cost and limits.** The other devices wait those 30 s. Up to 16 checks of one device may be under way.
