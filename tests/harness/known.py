"""Marks for the tests of known issues. Only the issue's own failure counts, and not a broken set-up."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class KnownIssue(Exception):
    pass


def known_issue(reason: str, applies: bool = True) -> pytest.MarkDecorator:
    """The test must fail within `where_it_shows`. If the issue needs a race, it tries until that shows."""
    return pytest.mark.xfail(applies, reason=reason, raises=KnownIssue, strict=True)


@contextmanager
def where_it_shows(failure: type[BaseException] = AssertionError) -> Iterator[None]:
    try:
        yield
    except failure as shown:
        raise KnownIssue from shown
