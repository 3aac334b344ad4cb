"""The checker passes an honest history, and names the promise that each doctored one breaks."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from .check import check
from .check_faults import LOST_RECEIPTS_OF_A_COPY, OUTRUN_BY_A_COLUMN, OUTRUN_BY_FINALIZING, assured_progress
from .history import (LATENESS_MS, PASSWORD, Audit, AuditLog, Breakdown, Call, ColumnAdding, Command, Count,
                      Delivery, Fault, GridFollower, GridRead, GridWindow, History, Isolation, LakeChange,
                      LakeOpening, LakeRead, NamedWrite, Outage, Progress, Publication, RecentFinal,
                      RecentRead, RecentWrite, Record, Refusal, RollupRead, Stored, Subscription,
                      SummarizedRead, TableRead, TokenUse, Transfer, Trespass, Vacuum, View, ViewRead, Window,
                      Write)
from .schema import aggregate

A, B, C = Record(1, 100_100, 0, 7), Record(2, 100_900, 0, 14), Record(1, 101_000, 0, 21)
LATE = Record(3, 100_500, 0, 70)
ROW_A, ROW_AB, ROW_C = [0, 1, 7, 7, 1, 1.0], [0, 2, 21, 7, 2, 3.0], [0, 1, 21, 21, 1, 3.0]
ROW_RESTATED = [0, 3, 91, 7, 3, 13.0]
CREATION = ["CREATE ROLE", "ann", "ok", 1, "password"]
HOUR = 3_600_000
KEPT, CORRECTED, ERASED = [1, 10, 5], [1, 10, 6], [2, 10, 7]   # Records of the lake.


class Story:
    """Two windows of one view. A write is resent, and a late record is restated.

    Beside them, retention takes the first of three seconds of records.
    """

    def __init__(self) -> None:
        self.view = View("v", 1000, 1000, "site")
        self.subscription = Subscription("s", "v", 99_000, 0, to_the_end=True)
        self.first = Write(101.0, 101.1, 0, "f", [A, B], ["stored", "unknown"], 1, 100_000, 100_000)
        self.provisional = Window(101.2, 0, "s", "v", 101_000, "provisional", [ROW_A])
        self.resend = Write(101.3, 101.4, 1, "f", [A, B], ["stored", "stored"], 1, 100_000, 100_000)
        self.read = TableRead(101.5, 101.6, 2, 100_000, 102_000, "site", 0, [A, B])
        self.count = Count(101.5, 101.6, 2, 2)
        self.view_read = ViewRead(101.5, 101.6, 2, "v", 100_000, 101_000,
                                  [(101_000, "provisional", [ROW_AB])])
        self.second = Write(102.0, 102.1, 1, "f", [C], ["stored"], 1, 102_000, 102_000)
        self.final = Window(102.5, 0, "s", "v", 101_000, "final", [ROW_AB])
        self.next_final = Window(102.6, 0, "s", "v", 102_000, "final", [ROW_C])
        self.late = Write(103.0, 103.1, 1, "f", [LATE], ["late"], 0, 102_000, 121_000)
        self.restate = Call(104.0, 104.1, "restate", 100_000, 101_000, done=True)
        self.restated = Window(104.2, 0, "s", "v", 101_000, "restated", [ROW_RESTATED])
        self.progress = Progress(120.0, 0, "s", "v", 102_000, 102_000)
        self.stored = Stored(102_000, [A, B, C, LATE], [])
        self.partial = TableRead(101.5, 101.6, 2, 100_000, 102_000, "site", 0, [A], whole=False)
        self.recent = RecentWrite(103.0, 103.1, 100_000, 103_000, True, [])
        self.recent_table = RecentRead(130.5, 130.6, 0, 1000, False,
                                       [(101_000, 400), (102_000, 1000), (103_000, 1000)])
        self.recent_view = RecentRead(130.5, 130.6, 0, 2000, True, [(103_000, 2000)])
        self.recent_later = RecentRead(132.5, 132.6, 0, 1000, False, [(103_000, 500)])
        self.rollup = RollupRead(132.5, 0, [(101_000, 1000), (102_000, 1000), (103_000, 1000)])
        self.recent_final = RecentFinal(103.5, 101_000, (102_000, 2000))
        self.outrun = RecentFinal(133.0, 102_000, None)
        self.named = NamedWrite(103.0, 0, "widening_0", 7, 200, "", stored=7)
        self.grid_read = GridRead(103.0, "metered", "update", 0, [], [])
        self.grid_follower = GridFollower("g", "hours", 0)
        self.grid_final = GridWindow(10.0, 10.1, "hours", 3600, [[1, 1, 5]], "advance")
        self.grid_change = GridWindow(11.0, 11.1, "hours", 3600, [[1, 1, 6]], "update")
        self.grid_replaced = GridWindow(13.0, 13.1, "hours", 3600, [[1, 1, 12]], "replace_views")
        self.grid_sent = Delivery(10.5, "g", 3600, True, [[1, 1, 5]], [])
        self.grid_resent = Delivery(12.0, "g", 3600, False, [[1, 1, 6]], [])
        self.tenant = GridFollower("t", "hours", 0, is_restricted=True)
        self.lake = LakeOpening(1.0, 1.1)
        self.lake_load = LakeChange(10.0, 10.1, [(1, 10, 5), (2, 10, 7), (1, HOUR, 8)], HOUR)
        self.lake_first = LakeRead(11.0, 11.1, HOUR, {"a": [KEPT], "b": [ERASED]})
        self.lake_update = LakeChange(12.0, 12.1, [(1, 10, 6)], HOUR)
        self.lake_second = LakeRead(13.0, 13.1, HOUR, {"a": [CORRECTED]})
        self.lake_erasure = LakeChange(14.0, 14.1, [(2, 10, None)], HOUR, erasure=(2, HOUR))
        self.vacuum = Vacuum(15.0, 16.0)
        self.lake_third = LakeRead(16.1, 16.2, HOUR, {"b": []})
        self.lake_last = LakeRead(80.0, 80.1, HOUR, {"a": [CORRECTED], "b": []}, is_last=True)
        self.command = Command(103.0, 104.0, "restore", 1, "SQLSTATE 57P03")
        self.transfer = Transfer(110.0, 110.1, 1, commits=True, done=True)
        self.given_up = Transfer(110.2, 110.3, 2, commits=True, done=False)
        self.audit = Audit(111.0, 111.1, 1, 0, [1, 2], [1, 2])
        self.publication = Publication("p", "v", 99_000, exactly_once=True)
        self.published = Delivery(102.5, "p", 101_000, False, [ROW_AB], [])
        self.next_published = Delivery(102.6, "p", 102_000, False, [ROW_C], [])
        self.republished = Delivery(104.2, "p", 101_000, False, [ROW_RESTATED], [])
        self.summarized = SummarizedRead(103.0, "SELECT", [[0, 1, 2]], [[0, 1, 2]])
        self.trespass = Trespass(103.0, 0, "REVOKE", "SELECT", 403)
        self.log = AuditLog({"ann": True}, [CREATION])
        self.extra: object = None

    def violated(self) -> str:
        return "\n".join(check(History(vars(self).values()), enforce_delay=True).violations)


def change(event: str, **fields: object) -> Callable[[Story], None]:
    return lambda story: setattr(story, event, replace(getattr(story, event), **fields))


def drop(event: str) -> Callable[[Story], None]:
    return lambda story: setattr(story, event, None)


def add(event: object) -> Callable[[Story], None]:
    return lambda story: setattr(story, "extra", event)


def test_an_honest_history_passes() -> None:
    assert Story().violated() == ""


@pytest.mark.parametrize("rule, doctor", [
    ("1: an acknowledged record is stored", change("stored", records=[A, B, LATE])),
    ("1: an acknowledged record is stored", change("stored", records=[A, B, C._replace(value=0), LATE])),
    ("3: a published row equals", change("published", rows=[ROW_A])),
    ("3: Kafka gets each row once", add(Delivery(105.0, "p", 102_000, False, [ROW_C], []))),
    ("3: a destination is left with every final", drop("republished")),
    ("1: a new column has the value", change("named", stored=None)),
    ("5: a read of the grid equals", change("grid_read", missing=[[0, 1, 2]])),
    ("1: a restored grid equals", change("grid_read", change="restore", unexpected=[[0, 1, 2]])),
    ("3: a change comes within 60 s", change("grid_resent", at=71.2)),
    ("3: a change comes within 60 s", change("restated", at=164.2)),
    ("3: a follower of the grid is left", drop("grid_resent")),
    ("3: a follower of the grid is left", add(Delivery(14.0, "g", 3600, False, [[1, 1, 5]], []))),
    ("3: a follower of the grid is left", add(Delivery(14.0, "g", 7200, True, [[1, 1, 5]], []))),
    ("3: a follower of the grid is left", add(Delivery(12.0, "t", 3600, True, [[1, 1, 6]], []))),
    ("lake: a reader sees no record twice", change("lake_second", files={"c": [CORRECTED]})),
    ("lake: a reader sees no record twice", change("lake_first", files={"a": [KEPT, KEPT], "b": [ERASED]})),
    ("lake: a file has only what the table had", change("lake_second", files={"a": [[1, 10, 9]]})),
    ("lake: a file has only what the table had", change("lake_first", files={"a": [CORRECTED, ERASED]})),
    ("lake: a file has only what the table had", change("lake_second", files={"c": [[1, HOUR, 8]]})),
    ("lake: a file has only what the table had", change("lake_third", files={"a": [KEPT], "b": []})),
    ("lake: a file has only what the table had", change("lake_last", files={"b": [ERASED]})),
    ("lake: no file is deleted", change("lake_third", files={"b": None})),
    ("lake: a change reaches the files", change("lake_second", start=72.2, files={})),
    ("lake: VACUUM waits for an erasure", change("lake_third", files={})),
    ("lake: a period that is called complete", change("lake_first", files={"a": [KEPT]})),
    ("lake: in the end it equals the table", add(LakeChange(70.0, 70.1, [(1, 10, None)], HOUR))),
    ("lake: in the end it equals the table", add(LakeChange(70.0, 70.1, [], 2 * HOUR))),
    ("lake: it can be read at the end", drop("lake_last")),
    ("6: only a fault fails a backup", change("command", error="SQLSTATE 58030")),
    ("6: only a fault fails a backup", change("command", status=-6)),
    ("6: only a fault fails a backup", change("command", name="backup", error=OUTRUN_BY_FINALIZING)),
    ("6: only a fault fails a backup", change("command", error=LOST_RECEIPTS_OF_A_COPY)),
    ("6: an error says to try again", add(Refusal(101, 102, 0, "CALL erase", 409, "40003"))),
    ("6: an error says to try again", change("named", status=400)),
    ("1: a transaction is whole", change("audit", credits=[1])),
    ("1: only COMMIT makes a change", change("transfer", commits=False)),
    ("5: a reference table has what was committed", change("audit", debits=[2], credits=[2])),
    ("5: a reference table has what was committed", add(Audit(112.0, 112.1, 2, 0, [1], [1]))),
    ("5: a node that is cut off", add(Isolation(110.9, 111.2, 1))),
    ("6: no record from the future is stored",
     change("stored", records=[A, B, C, LATE, Record(4, 800_000, 0, 7)])),
    ("1: restate moves late records", change("stored", records=[A, B, C])),
    ("1: a record set aside is kept", change("stored", records=[A, B, C])),
    ("1: a record is set aside for a true reason", change("late", records=[A])),
    ("1: a record is set aside for a true reason", change("late", outcomes=["conflict"])),
    ("1: a record is set aside for a true reason", change("late", outcomes=["future"])),
    ("1: a record is set aside for a true reason", change("recent", aside=[(100_000, "expired")])),
    ("1: retention keeps what is recent", change("recent_table", counts=[(102_000, 1000), (103_000, 999)])),
    ("1: retention removes what is old", drop("recent_later")),
    ("2: a recent record counts once", change("recent_table", counts=[(101_000, 1001)])),
    ("3: a view shows no window that retention cut", change("recent_view", counts=[(102_000, 1400)])),
    ("3: a roll-up outlives its records", change("rollup", counts=[(102_000, 1000), (103_000, 1000)])),
    ("3: a roll-up outlives", change("rollup", counts=[(101_000, 400), (102_000, 1000), (103_000, 1000)])),
    ("3: retention cuts no final", change("recent_final", window=(102_000, 1400))),
    ("3: a window comes again only as restated", change("recent_final", after=102_000)),
    ("3: retention makes no subscriber skip", change("recent_final", window=(103_000, 3000))),
    ("3: only retention ends a subscription", change("outrun", at=110)),
    ("2: a key is stored once", change("stored", records=[A, A, B, C, LATE])),
    ("2: a stored record was sent", change("stored", records=[A, B, C, LATE, Record(9, 5, 0, 0)])),
    ("2: a stored record was sent, and not set aside", drop("restate")),
    ("2: a record is not saved twice", change("resend", saved=2)),
    ("2: a provisional result counts no record twice", change("provisional", rows=[[0, 2, 14, 7, 1, 2.0]])),
    ("3: a final equals the recomputation", change("final", rows=[ROW_A])),
    ("3: a final equals the recomputation", change("final", rows=[ROW_RESTATED])),
    ("3: a final equals the recomputation", change("final", rows=[ROW_AB, ROW_AB])),
    ("3: a final equals the recomputation", change("next_final", rows=[[0, 1, 21, 21, 1, 3.0000001]])),
    ("3: finals come once each, in order", add(Story().next_final)),
    ("3: finals come once each, in order", add(Story().provisional)),
    ("3: no final is missing", drop("final")),
    ("3: no final is missing", drop("next_final")),
    ("3: only a late record changes a final", change("next_final", status="restated")),
    ("3: only a late record changes a final", add(replace(Story().restated, at=105.0))),
    ("3: restatement numbers rise", change("restated", restatement=-1)),
    ("3: a subscriber is left with every restatement", drop("restated")),
    ("3: a subscriber reaches the end", change("stored", sealed=103_000)),
    ("3: a final names the feeds", change("second", most_progress=101_500)),
    ("3: the watermark waits for a feed", change("late", records=[LATE._replace(ts=102_000)])),
    ("3: a final comes within 5 s", change("next_final", at=107.2)),
    ("4: nothing turns final", add(Outage(101.7, 103, "some"))),
    ("4: writes are refused", add(Outage(101.7, 102.2, "all"))),
    ("4: a refusal comes in time", add(Refusal(101, 112, 0, "SELECT", 503, "57P03"))),
    ("4: no read is answered", add(Outage(101.45, 101.7, "some"))),
    ("5: a read sees what was acknowledged", change("read", records=[A])),
    ("5: a read sees what was acknowledged", change("partial", whole=True)),
    ("5: a read sees only what stays stored", change("partial", records=[C])),
    ("5: a read sees only what stays stored", change("read", records=[A, B, B])),
    ("5: a read sees only what stays stored", change("read", records=[A, B, C])),
    ("5: a node that is cut off", add(Isolation(101.45, 101.7, 2))),
    ("5: a count is within its bounds", change("count", count=1)),
    ("5: a count is within its bounds", change("count", count=3)),
    ("5: a view sees what was acknowledged", change("view_read", windows=[])),
    ("5: a view sees what", change("view_read", windows=[(101_000, "provisional", [ROW_A])])),
    ("6: an error says to try again", add(Refusal(101, 102, 0, "SELECT", 500, "XX001"))),
    ("6: an error says to try again", change("first", error="{'code': 'XX001'}")),
    ("6: millrace feed does not give up", change("first", via="native", error="exit 1: refused")),
    ("6: a write that has its majorities", change("first", error="{'code': '57P03'}")),
    ("5: summaries follow every change", change("summarized", shown=[[0, 1, 3]])),
    ("6: a revocation holds on every node", change("trespass", status=200)),
    ("6: a token works until it expires", add(TokenUse(101, 102, 0, 100, True))),
    ("6: a token works until it expires", add(TokenUse(101, 102, 0, 103, False))),
    ("6: the audit log holds no password", change("log", rows=[[*CREATION[:4], PASSWORD]])),
    ("6: the audit log tells of a change once", change("log", rows=[CREATION, CREATION])),
    ("6: the audit log tells of", change("log", rows=[["CREATE ROLE", "ann", "failed", 1, None]])),
    ("6: no node ends by itself", add(Breakdown(101, "node 0 ended"))),
    ("6: the table can be read at the end", drop("stored")),
])
def test_a_doctored_history_fails(rule: str, doctor: Callable[[Story], None]) -> None:
    story = Story()
    doctor(story)
    assert rule in story.violated()


@pytest.mark.parametrize("sent_at, final, is_right", [
    (101.7, ROW_AB, False), (101.7, ROW_RESTATED, True), (102.2, ROW_AB, True), (102.2, ROW_RESTATED, True),
    (103.0, ROW_AB, True), (103.0, ROW_RESTATED, False)])
def test_a_final_must_count_a_late_record_only_if_that_came_before_the_watermark(
        sent_at: float, final: list[float], is_right: bool) -> None:
    story = Story()
    progress = 100_600 if sent_at < 102 else 102_000
    story.late = Write(sent_at, sent_at + 0.1, 1, "f", [LATE], ["stored"], 1, progress, progress)
    drop("restate")(story)
    story.final.rows = story.published.rows = [final]
    if final == ROW_RESTATED:
        drop("restated")(story)
        drop("republished")(story)
    assert (story.violated() == "") == is_right


@pytest.mark.parametrize("rows, is_right", [([ROW_RESTATED], True), ([], False)])
def test_a_window_in_doubt_may_come_unchanged_but_not_wrong(rows: list[list[object]], is_right: bool) -> None:
    story = Story()
    add(replace(story.restated, at=105.0, rows=rows, is_in_doubt=True))(story)
    assert (story.violated() == "") == is_right


@pytest.mark.parametrize("began, is_right", [(11.15, False), (11.25, True)])
def test_a_change_is_timed_from_when_its_follower_began(began: float, is_right: bool) -> None:
    story = Story()
    story.grid_follower.began, story.grid_resent.at = began, 71.2
    assert (story.violated() == "") == is_right


@pytest.mark.parametrize("erasure, rows, is_right", [
    ((1, HOUR), [], True), ((1, HOUR), [CORRECTED], True), ((1, 10), [], False), ((3, HOUR), [], False)])
def test_only_its_erasure_may_take_an_expired_record_from_the_lake(
        erasure: tuple[int, int], rows: list[list[int]], is_right: bool) -> None:
    story = Story()
    story.extra, story.lake_last.files["a"] = LakeChange(70.0, 70.1, [], HOUR, erasure), rows
    assert (story.violated() == "") == is_right


@pytest.mark.parametrize("meters, is_right", [([2], True), ([1], False), ([], False), ([1, 2], False)])
def test_a_top_has_the_greatest_groups_and_no_others(meters: list[int], is_right: bool) -> None:
    story = Story()
    rows = [[record.meter, *aggregate([record])] for record in (A, B) if record.meter in meters]
    story.view_read = ViewRead(102.6, 102.7, 2, "top", 100_000, 101_000, [(101_000, "final", rows)])
    story.extra = View("top", 1000, 1000, "meter", top=1)
    assert (story.violated() == "") == is_right


@pytest.mark.parametrize("cause, excuses", [
    (Outage(103, 106, "perhaps"), True), (Fault(103, 106, "pause", [0]), True),
    (Fault(103, 106, "pause", [1]), False), (Outage(107.15, 110, "perhaps"), False)])
def test_only_an_outage_or_the_subscribers_own_node_excuses_a_delay(cause: object, excuses: bool) -> None:
    story = Story()
    story.next_final.at, story.extra = 107.2, cause
    assert (story.violated() == "") == excuses


@pytest.mark.parametrize("adding, excuses", [
    (ColumnAdding(103.5, 103.6, "metered"), True), (ColumnAdding(103.5, 103.6, "wiring"), False),
    (ColumnAdding(102.0, 102.9, "metered"), False), (ColumnAdding(104.1, 104.2, "metered"), False)])
def test_only_a_column_that_the_table_gains_meanwhile_excuses_a_backup(adding: object, excuses: bool) -> None:
    story = Story()
    change("command", name="backup", error=OUTRUN_BY_A_COLUMN.format("metered"))(story)
    story.extra = adding
    assert (story.violated() == "") == excuses


@pytest.mark.parametrize("event, made_at", [("grid_resent", 11.1), ("restated", 104.1)])
@pytest.mark.parametrize("pause_s, excuses", [(9, False), (11, True)])
def test_a_fault_excuses_a_change_only_for_its_own_length(event: str, made_at: float, pause_s: int,
                                                          excuses: bool) -> None:
    story = Story()
    change(event, at=made_at + 70)(story)
    story.extra = Fault(made_at + 30, made_at + 30 + pause_s, "pause", [0])
    assert (story.violated() == "") == excuses


@pytest.mark.parametrize("older_at, outcome, fault, holds_back", [
    (8.0, "stored", None, False), (9.5, "stored", None, True), (5.0, "unknown", None, False),
    (5.0, "unknown", Fault(4, 9, "deafen", [0]), True), (5.0, "unknown", Fault(4, 9, "deafen", [2]), False),
    (5.0, "unknown", Fault(4, 7, "deafen", [0]), False),
    (5.0, "unknown", Fault(4, 12, "deafen", [0]), False)])
def test_a_median_is_held_back_only_by_requests_of_its_second(older_at: float, outcome: str,
                                                              fault: Fault | None, holds_back: bool) -> None:
    older = Write(older_at, older_at + 0.1, 0, "f", [A] * 5, [outcome] * 5, 0, None, A.ts)
    newer = Write(10.0, 10.1, 1, "f", [B] * 5, ["stored"] * 5, 0, None, B.ts)
    *_, assured = assured_progress(History([fault]), [older, newer])
    assert assured == (10.1, (A if holds_back else B).ts - LATENESS_MS)
