"""Two reference tables that only transactions change. Each enters its number in both, or in neither."""

from __future__ import annotations

import time
from itertools import count

from .actor import Actor
from .history import Audit, Transfer

BOOKS = ["debits", "credits"]
CREATE_BOOKS = [f"CREATE TABLE IF NOT EXISTS {book} (number int PRIMARY KEY)" for book in BOOKS]
AUDITED_MOST = 30


class Bookkeeper(Actor):
    """Goes on to the next number whatever became of the last, and reads the books after each."""

    def __call__(self) -> None:
        for number, _ in zip(count(), self.ticks(0.1, 0.6)):
            self.transfer(number, commits=self.random.random() < 0.8)
            for _ in range(2):
                self.audit(self.any_node(), since=number - AUDITED_MOST)
        while not self.audit(self.any_node(), since=0) and not self.run.given_up.wait(0.5):
            pass

    def transfer(self, number: int, commits: bool) -> None:
        inserts = "".join(f"INSERT INTO {book} VALUES ({number}); " for book in BOOKS)
        block = f"BEGIN; {inserts}{'COMMIT' if commits else 'ROLLBACK'}"
        start = time.time()
        done = self.attempt(self.any_node(), block, self.random.choice([0.005, 1, 1, 6])) is not None
        self.run.recorder.add(Transfer(start, time.time(), number, commits, done))

    def audit(self, node: int, since: int) -> bool:
        both = " UNION ALL ".join(f"SELECT '{book}', number FROM {book} WHERE number >= {since}"
                                  for book in BOOKS)
        start = time.time()
        if (rows := self.attempt(node, both, self.random.choice([1, 1, 1, 15]))) is None:
            return False
        debits, credits = (sorted(number for name, number in rows if name == book) for book in BOOKS)
        self.run.recorder.add(Audit(start, time.time(), node, since, debits, credits))
        return True
