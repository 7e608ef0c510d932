# A joint booking was found again as its first device

- **Showed.** A batch of the second device could not be cancelled by id, and `attach(second.id).run` ran on the first.
- **Found by.** A tester of the second release.
- **Cause.** Devices that are booked together are one job, and its id does not say which is meant.
- **Fix.** A cancellation goes to all of them. `attach` takes a position, and without one refuses to run or hold.
- **Test.** `test_each_of_devices_booked_together_can_be_found_again`.
- **Cost and limits.** A program that attached to a joint booking to use its first device must now pass 0.
