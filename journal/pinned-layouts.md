# A released layout is pinned as text

**Problem.** A [rolling upgrade](rolling-upgrades.md) works only if the next release encodes layout 6 exactly as 0.5.0 does. Structs are encoded field by field without tags, so adding a field to any of some 400 changes the format.
No test noticed that. The stored clusters show only that old files still open, and the test of rolling upgrades runs two copies of one build.

| option | verdict |
|---|---|
| Run the released program beside the new one | It is the real thing, but needs a second build or a large binary in the repository, and sees only the messages that the test happens to cause |
| Keep the bytes of one value of each struct | Each needs a value written by hand. An empty list hides its element's fields, and a diff of bytes explains nothing |
| **Describe each type as the codec sees it, and keep that text** | Chosen. It reaches every nested type by itself, takes about 900 lines, and a diff names the field |

Fields are described with their names, because two numbers that swap places keep their types. The price is that a rename needs an edit of the pinned file.
Enumerators, alternatives and messages have a line each, so that a later layout can add to them without changing a line.

**What it cannot see.** A type with an `encode` of its own has samples of bytes instead: batches, frames, aggregate states and a table's options, and the hashes that place keys.
A struct that travels inside `Bytes` must be listed by hand. A few are private to their `.cpp` files and are not pinned: the header of a call and its forwarding, the headings of logged rows, and how the fields of a row set aside were matched.
Nor can it see a change of meaning.

Messages cannot be forgotten, since a test looks for every `kName` in the source. Twelve of them were private to a `.cpp` file, and moved into headers.
