# A request is judged as of the pause that it outlived

## The problem

A client gave up on a paused node, ran `DROP TABLE IF EXISTS u; CREATE TABLE u ...` on another, and saved a record. The first node resumed and ran the statement too, and the record was gone.
In the same way `progress=now` counted from the end of a pause of 40 s, and made 100 readings `late`.

The first fix asked the kernel how long input had lain, and whether the client had closed. The kernel dates only the last bytes, so a farewell or a trickling body hid the wait.
A close may never arrive, and a request may have been read before the pause.

## The decision

The loop notes each gap of over a second. Input that is read within a second after one, or that lies behind such input, is dated at the gap's beginning.
A connection whose handshake came after the gap is exempt ([stalls-1](bugs/stalls-1-new-requests-refused-after-a-pause.md)).

- A change of the catalog from before a pause carries the version that its node had then. The catalog's leader refuses it if a statement has been committed or proposed through another node since.
- `progress=now` counts from that date.
- Any request of that date is refused if its client has closed. A small upload whose client has not may open its feed. A large one may not, since its close could lie behind its body.
- A machine whose clock stood still too learns of the pause [from its peers](witness-outside.md).

| rejected | why |
|---|---|
| Epochs, as Kafka's producers have | psql and curl send nothing that links a retry to its original |
| Refuse after any change of the catalog | A pause itself causes moves and announcements |
| Refuse after any statement | The second statement of a script would fail because of its first |
| A count of statements in the stored state | Memory is enough. A replica that has just started takes its whole state for one statement, which only refuses more |

## Limits

A request that a proxy has delayed looks new, and no server can tell. A second try on the same node is recognised only by the close of the first. Some innocent statements must be sent again after a pause.
