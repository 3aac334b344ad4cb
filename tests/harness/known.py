"""Marks for the tests of known issues. Only the issue's own failure counts, and not a broken set-up."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class KnownIssue(Exception):
    pass


def known_issue(reason: str, repeats: bool = True) -> pytest.MarkDecorator:
    """The test must fail within `where_it_shows`, or may pass if the issue does not show every time."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssue, strict=repeats)


@contextmanager
def where_it_shows(failure: type[BaseException] = AssertionError) -> Iterator[None]:
    try:
        yield
    except failure as shown:
        raise KnownIssue from shown
