#!/usr/bin/python3
"""Plots the file that `millrace bench --csv` wrote. Needs python3-matplotlib."""
import argparse
import csv

from matplotlib import pyplot

# Each panel's title, its unit, and the columns that it shows.
PANELS = [
    ("Saved, million records/s", 1e6, ["records_per_second"]),
    ("Server CPU, cores", 1, ["server_cores"]),
    ("Acknowledgement delay, ms", 1, ["ack_p99_ms", "ack_max_ms"]),
    ("Final delay, s", 1e3, ["final_max_ms", "final_from_due_max_ms"]),
    ("Components", 1, ["components"]),
    ("Merge backlog, MB", 1e6, ["merge_backlog_bytes"]),
    ("Memory of all nodes, GB", 1e9, ["rss_bytes"]),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv", type=argparse.FileType())
    parser.add_argument("picture", help="a .png or .svg file to write")
    options = parser.parse_args()
    rows = list(csv.DictReader(options.csv))

    figure, panels = pyplot.subplots(len(PANELS), sharex=True, figsize=(10, 11), layout="constrained")
    for panel, (title, unit, columns) in zip(panels, PANELS):
        for column in columns:
            measured = [row for row in rows if row[column]]
            panel.plot([float(row["second"]) for row in measured],
                       [float(row[column]) / unit for row in measured],
                       "-" if len(measured) > len(rows) / 2 else ".", label=column)
        panel.set_title(title, loc="left", fontsize=10)
        panel.set_ylim(bottom=0)
        panel.grid(alpha=0.3)
        if len(columns) > 1:
            panel.legend(fontsize=8)
    panels[-1].set_xlabel("seconds")
    figure.savefig(options.picture)


if __name__ == "__main__":
    main()
