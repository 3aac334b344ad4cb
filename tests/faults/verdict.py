"""What the checker found."""

from __future__ import annotations

from collections import Counter, defaultdict
from dataclasses import dataclass, field


@dataclass
class Verdict:
    checks: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    notes: list[str] = field(default_factory=list)

    def expect(self, rule: str, holds: object, *evidence: object) -> None:
        self.checks[rule] += 1
        if not holds:
            self.violations[rule].append(" ".join(map(str, evidence))[:1500])

    def __str__(self) -> str:
        lines = [*self.notes]
        lines += [f"{count:>9} checks, {len(self.violations.get(rule, [])):>5} failed: {rule}"
                  for rule, count in sorted(self.checks.items())]
        for rule, found in sorted(self.violations.items()):
            lines += [f"VIOLATED {rule}", *(f"    {evidence}" for evidence in found[:4])]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])
