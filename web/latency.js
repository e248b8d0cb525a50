// The latency history: the slowest volumes, and the chart and the table of one volume.

import { fetchJson } from "./api.js";
import {
  createName,
  formatBytes,
  formatDateTime,
  formatLatency,
  formatState,
  getElement,
  renderChart,
  renderTable,
} from "./display.js";

const REFRESH_INTERVAL_MS = 15000;
const MAX_SLOW_PERIOD_COUNT = 100;

const formatPercentile = (ms) => (ms === null ? "" : formatLatency(ms));
const countErrors = ({ reads, writes }) => reads.error_count + writes.error_count;

function describeSlowestRequest({ end_time, operation, latency_ms, cause, node, disk }) {
  const location = node === null ? "" : `, disk ${disk} of ${node}`;
  const request = `${formatLatency(latency_ms)} ${operation} until ${formatDateTime(end_time)}`;
  return `${request}: ${formatState(cause)}${location}`;
}

// The cells that the two tables share.
const describeSample = (sample) => [
  `${sample.slow_count} of ${sample.reads.count + sample.writes.count}`,
  String(countErrors(sample)),
  formatPercentile(sample.reads.p99_ms),
  formatPercentile(sample.writes.p99_ms),
  formatState(sample.causes[0]?.name ?? ""),
  sample.slow_count > 0 ? describeSlowestRequest(sample.slowest) : "",
];

function describeOperation({ count, bytes, p50_ms, p99_ms, max_ms }) {
  if (count === 0) return "none";
  const [median, p99, maximum] = [p50_ms, p99_ms, max_ms].map(formatLatency);
  return `${count}, ${formatBytes(bytes)}; median ${median}, p99 ${p99}, maximum ${maximum}`;
}

function describePeriod({ from, history_start, target_latency_ms }) {
  const start = history_start > from ? history_start : from;
  return `Since ${formatDateTime(start)}. A request over ${formatLatency(target_latency_ms)} is slow.`;
}

// The response omits the steps without requests, which are gaps in the chart.
function listSteps({ from, to, step_seconds, points }) {
  const pointsByTime = new Map(points.map((point) => [Date.parse(point.time), point]));
  const steps = [];
  for (let time = Date.parse(from); time < Date.parse(to); time += 1000 * step_seconds) {
    steps.push(pointsByTime.get(time) ?? { time: new Date(time).toISOString() });
  }
  return steps;
}

function renderHistory(history) {
  const { total, points } = history;
  getElement("volume-latency-note").textContent = describePeriod(history);
  const lastStall = points.findLast((point) => point.stalled_read_count > 0);
  renderTable("volume-latency-totals", [
    ["Reads", describeOperation(total.reads)],
    ["Writes", describeOperation(total.writes)],
    ["Disk load", `${total.disk_read_count} reads, ${formatLatency(1000 * total.disk_seconds)}`],
    [
      "Stalled reads",
      lastStall ? `${total.stalled_read_count}, last at ${formatDateTime(lastStall.time)}` : "none",
    ],
  ]);
  const steps = listSteps(history);
  for (const operation of ["reads", "writes"]) {
    renderChart(`volume-${operation}`, steps, {
      getValue: (step) => step[operation]?.p99_ms ?? null,
      getLimit: () => history.target_latency_ms,
      format: formatLatency,
      isLogarithmic: true,
    });
  }
  const getRank = (point) => point.delay_ms + 1000 * countErrors(point);
  const rows = points
    .filter((point) => getRank(point) > 0)
    .sort((a, b) => getRank(b) - getRank(a))
    .slice(0, MAX_SLOW_PERIOD_COUNT)
    .map((point) => [formatDateTime(point.time), ...describeSample(point)]);
  renderTable("volume-slow-periods", rows);
}

function renderSlowestVolumes(response) {
  // A row that is replaced while it is pressed gets no click event.
  if (getElement("slow-volumes").matches(":active")) return;
  const { volumes } = response;
  getElement("slow-volumes-note").textContent =
    describePeriod(response) + (volumes.length === 0 ? " No request was slow." : "");
  const rows = volumes.map((volume) => [createName(volume.name, "button"), ...describeSample(volume)]);
  for (const [button] of rows) button.classList.add("link");
  renderTable("slow-volumes", rows);
}

// Returns a function of a path. It requests that path if it is new, or if its response is old.
function createLoader(noteId, render) {
  let currentPath = null;
  let nextRefreshTime = 0;
  return async (path) => {
    if (path === currentPath && Date.now() < nextRefreshTime) return;
    if (path !== currentPath) {
      getElement(noteId).textContent = "Loading…";
      getElement(`${noteId}-body`).hidden = true;
    }
    [currentPath, nextRefreshTime] = [path, Infinity];
    const [{ value, reason }] = await Promise.allSettled([fetchJson(path)]);
    if (path !== currentPath) return;
    nextRefreshTime = Date.now() + (value ? REFRESH_INTERVAL_MS : 0);
    getElement(`${noteId}-body`).hidden = !value;
    if (value) render(value);
    else getElement(noteId).textContent = `No history: ${reason.message}`;
  };
}

const loadHistory = createLoader("volume-latency-note", renderHistory);
const loadSlowestVolumes = createLoader("slow-volumes-note", renderSlowestVolumes);

export const refreshVolumeLatency = (name) =>
  loadHistory(
    `v1/volumes/${encodeURIComponent(name)}/latency?from=${getElement("volume-period").value}`,
  );
export const refreshSlowestVolumes = () =>
  loadSlowestVolumes(`v1/latency?from=${getElement("slow-volumes-period").value}`);

getElement("slow-volumes-period").addEventListener("change", refreshSlowestVolumes);
