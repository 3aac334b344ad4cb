"""A fault run on real processes, and a checker that knows the promises but not the source.

`record` is the clients, `nemesis` is the faults and `check` is the judge. They share only `history`.
"""
