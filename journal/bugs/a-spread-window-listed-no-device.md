# A spread window listed no device

**How it showed.** A search by device or settings would miss a job whose spread results had all gone to other parts than the window's holder.

**Found by.** An independent tester (a model), by reading.

**Cause.** A part tells of a device with its first result, and the other parts do not know the device.

**Fix.** From semantics 5, the holder tells of it with its settings, and when a spread window that has opened ends.

**Test.** `TestASpreadWindowListsItsDeviceOnceItHasOpened`.

**Cost.** Such a job lists the device even if that gave no result.
