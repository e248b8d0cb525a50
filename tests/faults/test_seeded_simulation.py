"""The fixed seeds of the fault simulation."""

import json
import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.commands import REPOSITORY_ROOT, run_spindown

FIXED_SEED_COUNT = 4000
# Fits in the timeout of one command on two cores.
SEED_BATCH_SIZE = 500
JOB_COUNT = min(len(os.sched_getaffinity(0)), 12)
# The seeds above FIXED_SEED_COUNT that have failed. Add each new one.
REGRESSION_SEEDS = (REPOSITORY_ROOT / "tests/faults/regression_seeds.txt").read_text().split()
# Branches that are outside the fault model, or too rare for the fixed seeds to reach reliably.
RARE_PROBES = {
    "controller.heartbeat_predates_restore",
    "extent_store.no_space",
    "extent_store.stale_write_stamp",
    "manager.lost_range_zeroed",
    "manager.queued_read_refused",
    "manager.range_lost",
    "manager.read_bisected",
    "manager.read_without_copy",
    "manager.recovery_dropped_record",
    "node.outdated_heartbeat_response",
    "snapshot.unlogged_entries_flushed",
}


def simulate_seeds(first_seed, seed_count):
    arguments = [f"--seed={first_seed}", f"--count={seed_count}", f"--jobs={JOB_COUNT}"]
    summary = json.loads(run_spindown("simulate-faults", *arguments, "--json").stdout)
    assert (summary["seed_count"], summary["failed_seeds"]) == (seed_count, [])
    return summary


def list_probes_in_sources():
    sources = (path.read_text() for path in (REPOSITORY_ROOT / "src").rglob("*.cc"))
    return set(re.findall(r'Record(?:Hit|Probe)\(\s*"([a-z_.]+)"', "".join(sources)))


def test_fixed_seeds_pass_and_reach_the_rare_branches():
    reached_probes = set()
    for first_seed in range(1, FIXED_SEED_COUNT + 1, SEED_BATCH_SIZE):
        reached_probes.update(simulate_seeds(first_seed, SEED_BATCH_SIZE)["probe_seed_counts"])
    assert list_probes_in_sources() - RARE_PROBES - reached_probes == set()


@pytest.mark.sanitize
def test_seeds_that_have_failed_pass():
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        list(executor.map(lambda seed: simulate_seeds(seed, 1), REGRESSION_SEEDS))


@pytest.mark.sanitize
def test_summary_is_reproducible():
    first, second = simulate_seeds(1, 50), simulate_seeds(1, 50)
    assert first == second


def test_trace_replays_the_same_execution():
    traced = run_spindown("simulate-faults", "--seed=7", "--trace", "--json")
    assert json.loads(traced.stdout) == simulate_seeds(7, 1)
    assert "start of the fault phase" in traced.stderr
