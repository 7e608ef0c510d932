# A booking overrode a run's needs

**How it showed.** A run for any device went to its owner's booking, on a device that was too small, down, or another provider's. A Cirq run on qubit 15 went to a device of five.

**Found by.** An independent tester (a model).

**Cause.** The search for a booking knew nothing of the run, and Cirq's sampler counted its qubits.

**Fix.** A booking is joined only if its device suits the run, and is up or has no suited rival that is. The sampler asks for its highest qubit.

**Test.** `test_a_booking_is_joined_only_if_its_device_meets_the_needs`, `test_cirq_asks_for_a_device_that_has_its_physical_qubits`.

**Devices that were booked together** still could: the run took the first session that had asked for any. It now asks each which device it has (`test_a_run_takes_the_one_of_several_booked_devices_that_meets_its_needs`).
