"""The files that `spindown simulate` writes."""

import pytest
from harness.browser import open_browser
from harness.commands import run_spindown

SMALL_CLUSTER = ("--nodes", 6, "--disks-per-node", 2, "--set", "disk.capacity=16G")


@pytest.mark.parametrize("option", ["--html", "--timeline", "--event-log"])
def test_file_is_replaced_only_by_new_output(tmp_path, option):
    trace_path, output_path = tmp_path / "trace.csv", tmp_path / "output"
    output_path.write_text("previous output")
    command = ("simulate", *SMALL_CLUSTER, "--trace", trace_path, option, output_path)
    assert run_spindown(*command, exit_code=None).returncode != 0
    assert output_path.read_text() == "previous output"

    trace_path.write_text("1,W,0,4096,0\n1,R,0,4096,600000000\n")
    run_spindown(*command)
    assert output_path.stat().st_size > 0
    assert "previous output" not in output_path.read_text()


def test_html_report_shows_a_power_cut(tmp_path):
    path = tmp_path / "page.html"
    workload = ("--workload", "power-cut", "--load-factor", 0.05, "--compare", "none")
    run_spindown("simulate", *SMALL_CLUSTER, *workload, "--html", path)

    with open_browser(path.as_uri(), tmp_path) as browser:
        verdict = browser.find_element("id", "verdict").text
        assert "Windows with a fault are left out" in verdict and "whole run" not in verdict
        latency_chart, log_chart = browser.find_elements("css selector", "#charts svg")[2:4]
        for chart in (latency_chart, log_chart):
            assert chart.find_elements("css selector", ".fault")
            assert len(chart.find_elements("css selector", "polyline")) > 1
        labels = latency_chart.find_elements("css selector", "text")
        assert min(label.rect["x"] for label in labels) >= latency_chart.rect["x"]
        assert browser.get_log("browser") == []
