#!/usr/bin/python3
"""Runs seeds of the whole-cluster simulation side by side, and sums up what failed and what was reached."""

import argparse
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BATCH_SEEDS = 25
# A batch has hung after this much processor time. It yields to other work, so the time of day tells little,
# and only ends one that waits for good.
BATCH_CPU_SECONDS_MAX = 600
BATCH_SECONDS_MAX = 2400
SLOWEST_SHOWN = 5

# A run of this many seeds must reach each of these, or it has stopped testing what it is meant to.
COVERAGE_SEEDS = 1000
RARE_PATHS = """
    aimed_at_catalog aimed_at_client_node aimed_at_merger aimed_at_partition_leader aimed_at_table_clock
    catalog_copies_damaged_total catalog_moves_finished_total crashes_writing_.component
    crashes_writing_incoming/ crashes_writing_log/ crashes_writing_manifest damage_repaired_under_faults
    damage_to_.component damage_to_catalog damage_to_clock damage_to_log/ damage_to_manifest
    disks_wiped_in_turn feeds_died feeds_resending_elsewhere feeds_stalled log_damaged_total
    lake_files_replaced lake_writes_fenced lakes_vacuumed
    log_entries_damaged_total log_entries_moved_total log_fillings_total log_starts_behind_witness_total
    log_rollbacks_suspected_total log_witnesses_reclaimed_total
    lsm_adoptions_total lsm_damage_found_total lsm_expired_components_total lsm_failed_writes_total
    lsm_merges_total lsm_scrub_failed_reads_total lsm_scrub_findings_total old_disks_with_reboot
    old_disks_without_reboot query_attempts_failed_total raft_appends_dropped_total raft_handovers_total
    raft_log_truncations_total raft_membership_changes_total raft_rebuilds_total raft_recoveries_total
    raft_small_states_damaged_total raft_snapshots_failed_total raft_snapshots_installed_total
    row_view_reads_checked
    rpc_detours_total struck_at_acknowledgement struck_at_catch_up struck_at_election struck_at_flush
    struck_at_merge struck_at_retention struck_at_schema_change subscribers_stalled subscriptions_resumed
    window_slices_merged_total window_slices_outdated_total window_cells_read_again_total
    window_stale_rereads_total window_recomputations_total windows_incomplete windows_restated
    writes_torn_on_all_nodes drains drains_undone moves_back_to_former_nodes newcomers_outlived nodes_added
    nodes_removed returns_to_an_old_machine writes_by_an_old_catalog resends_after_a_dropped_column
    deposed_leaders_with_a_forgetful_follower window_saved_reads_total saved_by_a_longer_retention
    losses_accepted records_given_up recoveries_disturbed nodes_rejoined
    bulk_loads_of_history changed_rows_sent tombstones_published removals_logged clears_logged
    batches_repeated
    query_portions_delegated_total query_portions_taken_back_total query_summaries_scanned_total
    versions_corrected versions_erased edits_applied meters_erased meters_erased_before_a_time
    cursors_ended cursors_spared subscriptions_ended_by_vacuum
    erasures_refused changes_behind_saved_windows views_replaced latenesses_changed retentions_changed
    changes_timed restores_in_place long_writes writes_passed leaps_of_most_clocks long_outages
    records_kept_for_changes window_changes_scanned_total window_groups_read_again_total
    window_pane_copies_total window_patched_reads_total window_pinned_sources_total window_read_steps_total
    window_shard_disagreements_total window_summaries_scanned_total dimension_periods_rejoined_total
    previous_view_reads_checked window_neighbours_scanned_total
    shards_doubled sets_suspended_for_processors window_cells_gathered_total window_combiners_bypassed_total
    window_deliveries_spooled_total window_finals_held_back_total window_page_reads_total
    window_pane_sets_divided_by_value_total window_pane_sets_suspended_total window_pane_sets_widened_total
    spells_far_away spells_without_processors window_reads_at_named_cuts_total
""".split()


@dataclass
class Results:
    failures: dict[int, str] = field(default_factory=dict)
    reached: Counter[str] = field(default_factory=Counter)
    cpu_seconds: dict[int, float] = field(default_factory=dict)


def run_process(program: Path, seeds: range) -> tuple[str, bool]:
    """Returns the output, and whether the process ran all its seeds."""
    command = ["prlimit", f"--cpu={BATCH_CPU_SECONDS_MAX}:{BATCH_CPU_SECONDS_MAX + 1}", "--core=0",
               str(program), str(seeds.start), str(len(seeds)), str(seeds.step)]
    try:
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                              timeout=BATCH_SECONDS_MAX)
    except subprocess.TimeoutExpired as expired:
        return (expired.output or b"").decode(errors="replace") + "it hung\n", False
    output = done.stdout.decode(errors="replace")
    if done.returncode in (0, 1) and "\nreached " in output:
        return output, True
    if done.returncode == -signal.SIGXCPU:
        return f"{output}it hung\n", False
    return f"{output}it ended with status {done.returncode}\n", False


def run_batch(program: Path, seeds: range) -> Results:
    results = Results()
    while seeds:
        output, complete = run_process(program, seeds)
        seed = seeds.start
        for line in output.splitlines():
            word, _, rest = line.partition(" ")
            if word == "seed":
                seed = int(rest)
            elif word == "took":
                results.cpu_seconds[seed] = float(rest)
            elif word == "reached":
                count, _, name = rest.partition(" ")
                results.reached[name] += int(count)
            else:
                results.failures[seed] = results.failures.get(seed, "") + line + "\n"
        seeds = range(seeds.stop if complete else seed + seeds.step, seeds.stop, seeds.step)
    return results


def run_seeds(program: Path, seeds: range, jobs: int, failures_max: int) -> tuple[Results, int]:
    """Returns the results, and how many seeds they cover. It stops once `failures_max` have failed."""
    batches = [seeds[at:at + BATCH_SEEDS] for at in range(0, len(seeds), BATCH_SEEDS)]
    total = Results()
    done = 0
    with ThreadPoolExecutor(jobs) as pool:
        for batch, results in zip(batches, pool.map(lambda batch: run_batch(program, batch), batches)):
            total.failures.update(results.failures)
            total.reached.update(results.reached)
            total.cpu_seconds.update(results.cpu_seconds)
            done += len(batch)
            if sys.stderr.isatty():
                print(f"\r{done}/{len(seeds)} seeds, {len(total.failures)} failed", end="", file=sys.stderr)
            if len(total.failures) >= failures_max:
                pool.shutdown(cancel_futures=True)
                break
    return total, done


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--step", type=int, default=1,
                        help="between seeds; --first 11 --step 12 gives just the steady ones")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--failures-max", type=int, default=50, help="stop after so many")
    parser.add_argument("--counters", action="store_true", help="list how many seeds reached each counter")
    parser.add_argument("--program", type=Path, default=ROOT / "build/release/bin/millrace_simulate")
    args = parser.parse_args()

    started = time.monotonic()
    seeds = range(args.first, args.first + args.seeds * args.step, args.step)
    results, done = run_seeds(args.program, seeds, args.jobs, args.failures_max)
    for seed, text in sorted(results.failures.items()):
        print(f"seed {seed}: {text}")
    if args.counters:
        for name, count in sorted(results.reached.items()):
            print(f"{count:8} {name}")
    covers_all = done >= COVERAGE_SEEDS and args.step == 1
    missed = [name for name in RARE_PATHS if covers_all and not results.reached[name]]
    if missed:
        print("No seed reached", ", ".join(missed))
    slowest = sorted(results.cpu_seconds.items(), key=lambda item: -item[1])[:SLOWEST_SHOWN]
    print(f"{sum(results.cpu_seconds.values()):.0f} s of processor time. The slowest seeds took",
          ", ".join(f"{seconds:.0f} s ({seed})" for seed, seconds in slowest))
    print(f"{done} seeds in {time.monotonic() - started:.0f} s, {len(results.failures)} failed")
    return 1 if results.failures or missed else 0


if __name__ == "__main__":
    sys.exit(main())
