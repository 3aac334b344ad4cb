"""What clients sent and got back, and what was done to the cluster, as one JSON object a line.

`start`, `end` and `at` are seconds on the recording machine's clock. Event times are milliseconds since the
epoch. Nodes are numbered in the order in which `record` is given them.
"""

from __future__ import annotations

import json
import threading
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

LATENESS_MS = 1000
ALLOWED_LATENESS_MS = 20_000   # So some late records are saved, and some set aside.
FEED_TIMEOUT_S = 10
CHANGE_DELAY_MOST_S = 60   # By promise 3.
MAX_AHEAD_MS = 600_000
RETENTION_MS, RECENT_VIEW_SIZE_MS = 30_000, 5000
LAKE_PERIOD_MS = 3_600_000   # As the grid's windows, so a record that can change is in a whole period.
CLOCK_FAULTS = ["wrong_clock", "jumping_clock", "start_with_wrong_clock"]
PASSWORD = "hush"   # Of every user.
KILLED = "killed"   # The error of a `millrace feed` that was given up.


class Record(NamedTuple):
    meter: int
    ts: int
    site: int
    value: int

    @property
    def key(self) -> tuple[int, int]:
        return self.meter, self.ts


def as_records(rows: Iterable[Iterable[int]]) -> list[Record]:
    return [Record(*row) for row in rows]


def with_changes(held: dict[int, list[Any]], whole: bool, rows: list[list[Any]],
                 removed: list[int]) -> dict[int, list[Any]]:
    """A window's rows by their groups, after a message of emit=changes."""
    kept = {member: row for member, row in held.items() if not whole and member not in removed}
    return kept | {row[0]: row for row in rows}


@dataclass
class View:
    """Groups the records with at least `least_value` by window and by the column `group`."""
    name: str
    slide: int
    size: int
    group: str
    least_value: int = 0
    top: int | None = None   # It keeps only so many groups of a window: those with the greatest totals.
    is_rollup: bool = False
    is_stacked: bool = False  # It reads a roll-up that has a row for each record.
    only_member: int | None = None   # It stands for what a row policy leaves of a view.


@dataclass
class Write:
    """One request. An outcome is the reply's, or `stored` for saved or duplicate, or `unknown`."""
    start: float
    end: float
    node: int
    feed: str
    records: list[Record]
    outcomes: list[str]
    saved: int                   # How many of those stored the reply called new.
    least_progress: int | None   # Where the feed's progress must get to if this settles. None: by default.
    most_progress: int           # Where it may be at most, by this request and all earlier ones.
    error: str = ""
    via: str = "http"            # Or `insert`, or `native`.

    def __post_init__(self) -> None:
        self.records = as_records(self.records)

    @property
    def settled(self) -> bool:
        return "unknown" not in self.outcomes

    @property
    def refused(self) -> bool:
        """With an error from the cluster, as opposed to no reply."""
        return "'code'" in self.error


@dataclass
class Call:
    """`seal` up to `until`, or `restate` of the period. One that is not `done` may still take effect."""
    start: float
    end: float
    procedure: str
    since: int
    until: int
    done: bool


@dataclass
class TableRead:
    """The period's records that have `value` in `column`."""
    start: float
    end: float
    node: int
    since: int
    until: int
    column: str
    value: int
    records: list[Record]
    whole: bool = True   # Unless it came with a warning.
    restored: bool = False   # From a backup that was taken in that time.

    def __post_init__(self) -> None:
        self.records = as_records(self.records)


@dataclass
class Count:
    start: float
    end: float
    node: int
    count: int


@dataclass
class ViewRead:
    """The windows that end in (since, until], each as its end, its status and its rows."""
    start: float
    end: float
    node: int
    view: str
    since: int
    until: int
    windows: list[tuple[int, str, list[list[Any]]]]


@dataclass
class Subscription:
    """Follows the windows that end after `since`, and on one node only if that is given."""
    subscriber: str
    view: str
    since: int
    node: int | None
    to_the_end: bool


@dataclass
class Window:
    """A whole window as a subscriber has it, changes applied. A row is its group, then its aggregates."""
    at: float
    node: int
    subscriber: str
    view: str
    end: int
    status: str
    rows: list[list[Any]]
    missing_feeds: list[str] = field(default_factory=list)
    connection: int = 0              # Counts the subscriber's connections.
    restatement: int | None = None   # Under emit=changes.
    is_in_doubt: bool = False        # A `changed` message has named it since it last came.


@dataclass
class Progress:
    at: float
    node: int
    subscriber: str
    view: str
    watermark: int
    final_through: int
    waiting_for: list[str] = field(default_factory=list)


@dataclass
class Publication:
    """Sends the windows that end after `since`."""
    name: str
    view: str
    since: int
    exactly_once: bool


@dataclass
class Delivery:
    """One message of a publication. Its rows are as in Window, and `removed` has groups."""
    at: float
    publication: str
    end: int
    whole: bool
    rows: list[list[Any]]
    removed: list[int]


@dataclass
class Refusal:
    """A statement or subscription that failed. The status is 0 if no reply came."""
    start: float
    end: float
    node: int
    what: str
    status: int
    error: str


@dataclass
class Stored:
    """The table and the records set aside, read when all had healed and the table was sealed."""
    sealed: int
    records: list[Record]
    aside: list[tuple[Record, str]]

    def __post_init__(self) -> None:
        self.records = as_records(self.records)
        self.aside = [(Record(*record), reason) for record, reason in self.aside]


@dataclass
class RecentWrite:
    """One request to the table with a retention, with a record for each millisecond in [since, until)."""
    start: float
    end: float
    since: int
    until: int
    settled: bool
    aside: list[tuple[int, str]]   # Times and reasons.


@dataclass
class RecentRead:
    """That table's records, counted in windows of `size` that end each second: by a view, or ad hoc."""
    start: float
    end: float
    node: int
    size: int
    by_view: bool
    counts: list[tuple[int, int]]   # By the window's end.

    def lacks(self, ts: int) -> bool:
        """Whether the table has lost that second, and all before it."""
        old = self.start * 1000 > ts + RETENTION_MS
        return old and not self.by_view and all(end > ts + 1000 for end, _ in self.counts)


@dataclass
class RollupRead:
    """The count of each second of that table, from a view whose own retention outlasts the run."""
    start: float
    node: int
    counts: list[tuple[int, int]]   # By the second's end.


@dataclass
class RecentFinal:
    """What a subscriber of that view got after the finals through `after`: an end and a count."""
    at: float
    after: int
    window: tuple[int, int] | None   # None if it was told that retention had outrun it.
    status: str = "final"


@dataclass
class NamedWrite:
    """A record with `value` in a column that had been added, and what the table has there in the end."""
    at: float
    node: int
    table: str
    value: int
    status: int   # 0 if no reply came.
    error: str
    stored: int | None = None


@dataclass
class Transfer:
    """A transaction that enters its number in two reference tables. If not `done`, it may yet be made."""
    start: float
    end: float
    number: int
    commits: bool   # Or it ends with ROLLBACK.
    done: bool


@dataclass
class Audit:
    """The numbers from `since` on that one query found in those two tables."""
    start: float
    end: float
    node: int
    since: int
    debits: list[int]
    credits: list[int]


@dataclass
class Fault:
    start: float
    end: float
    name: str
    nodes: list[int]       # Those whose own clients may have to wait.
    detail: str = ""
    silences: bool = True  # Whether those nodes may even fail to refuse a request.


@dataclass
class Outage:
    """A time in which `all` or `some` partitions had no majority, or some `perhaps` had none."""
    start: float
    end: float
    partitions: str


@dataclass
class Isolation:
    """A time in which a node could send to no other, or hear none."""
    start: float
    end: float
    node: int


@dataclass
class Command:
    """A run of `millrace backup` or `millrace restore`."""
    start: float
    end: float
    name: str
    status: int
    error: str


@dataclass
class GridRead:
    """How one of the grid's tables or views differed from the model after a change, or after a `restore`."""
    at: float
    relation: str
    change: str
    retained_from: int
    missing: list[Any]
    unexpected: list[Any]


@dataclass
class GridWindow:
    """The rows that a change gave to a closed window of the grid, by the model."""
    start: float
    end: float
    view: str
    window_end: int
    rows: list[list[int]]
    change: str


@dataclass
class GridFollower:
    """A publication, or a subscriber that stays on `node`. What either gets is a Delivery."""
    name: str
    view: str
    node: int | None = None
    is_restricted: bool = False   # A row policy leaves it the even meters.
    began: float = 0              # The time for an earlier change runs from then.


@dataclass
class LakeOpening:
    """From the first try to create the grid's lake until one has succeeded."""
    start: float
    end: float


@dataclass
class LakeChange:
    """The values that a change gave to records of the grid, in order. None stands for a removal."""
    start: float
    end: float
    records: list[tuple[int, int, int | None]]
    sealed: int                                # The watermark afterwards.
    erasure: tuple[int, float] | None = None   # Its meter, and the time before which it takes the records.


@dataclass
class LakeRead:
    """The rows of the files that are new or replaced since the last read. A file that has gone has None."""
    start: float
    end: float
    complete_before: int   # What the lake said of itself before the files were read.
    files: dict[str, list[list[int]] | None]
    is_last: bool = False


@dataclass
class Vacuum:
    """A VACUUM of the grid that has succeeded."""
    start: float
    end: float


@dataclass
class SummarizedRead:
    """Totals of records that have summaries, and what their only writer knew them to be."""
    at: float
    query: str
    shown: list[list[int]]
    expected: list[list[int]]


@dataclass
class PassedWrite:
    """A stream was seen to run, and then a window that it went on to write to was seen to be final."""
    at: float
    node: int
    feed: str
    began_with_history: bool
    missing_feeds: str | None


@dataclass
class Trespass:
    """A statement of a user whose right to it had been taken away."""
    at: float
    node: int
    revocation: str
    statement: str
    status: int   # 0 if no reply came.


@dataclass
class TokenUse:
    """A request by a provider's token was answered, or else refused because that had expired."""
    start: float
    end: float
    node: int
    expiry: int
    was_answered: bool


@dataclass
class AuditLog:
    created: dict[str, bool]   # By user, whether the one statement that created it was acknowledged.
    rows: list[list[Any]]      # The action, object, outcome, count and detail.


@dataclass
class Finalizing:
    """From the first call of `millrace upgrade --finalize` until one has succeeded."""
    start: float
    end: float


@dataclass
class CopyDrop:
    """From the first try to drop a restored copy of `readings` until one has succeeded."""
    start: float
    end: float


@dataclass
class ColumnAdding:
    """From the first try to add a column to one of the grid's tables until one has succeeded."""
    start: float
    end: float
    table: str


@dataclass
class Breakdown:
    """A node ended by itself, or the cluster did not heal."""
    at: float
    what: str


KINDS = {kind.__name__: kind for kind in (View, Write, Call, TableRead, Count, ViewRead, Subscription, Window,
                                          Progress, Refusal, Stored, RecentWrite, RecentRead, RollupRead,
                                          RecentFinal, NamedWrite, Transfer, Audit, Fault, Outage, Isolation,
                                          Breakdown, Command, Publication, Delivery, GridRead, GridWindow,
                                          GridFollower, SummarizedRead, Trespass, TokenUse, AuditLog,
                                          Finalizing, CopyDrop, LakeOpening, LakeChange, LakeRead, Vacuum,
                                          ColumnAdding, PassedWrite)}
E = TypeVar("E")


class Recorder:
    """Appends events to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: object) -> None:
        line = json.dumps({"kind": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


class History:
    def __init__(self, events: Iterable[object]) -> None:
        self.events = list(events)
        self._by_kind: dict[type, list[Any]] = defaultdict(list)
        for event in self.events:
            self._by_kind[type(event)].append(event)

    @staticmethod
    def load(paths: Iterable[Path]) -> History:
        objects = (json.loads(line) for path in paths for line in path.read_text().splitlines())
        return History(KINDS[fields.pop("kind")](**fields) for fields in objects)

    def all(self, kind: type[E]) -> list[E]:
        return self._by_kind[kind]
