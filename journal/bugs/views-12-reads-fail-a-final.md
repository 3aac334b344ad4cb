# Twenty lookups in a large view made its final fail

- **Found by** a model tester of the views.
- **How it showed.** After 18 reads came `53200`, the set was suspended, and the window was `failed`.
- **Cause.** Each read of a paged window that had changed left a copy of its rows on the merger for 30 s.
- **Fix.** A copy goes once its readers have its last page and there is a newer one. While memory is short, the least recently used copies of open windows go
  too, down to a quarter of the room.
- **Cost.** A reader that is slow while memory is short may get `57P03`.
- **Test.** `Deliveries.LookupsInALargeOpenWindowLeaveRoomForItsFinal`.
