// The cards, their charts and the map of the servers.

import {
  createElement,
  formatBytes,
  formatLatency,
  formatNumber,
  formatPercent,
  formatState,
  formatWatts,
  getElement,
  renderChart,
} from "./display.js";

const MAX_LABELLED_SERVER_COUNT = 100;
const MAX_PLACED_FRACTION = 0.85;

let clusterStatus = null;
let selectedServerName = null;

// Returns [value, count] pairs, sorted by value.
function countValues(values) {
  const counts = new Map();
  for (const value of values) counts.set(value, (counts.get(value) ?? 0) + 1);
  return [...counts].sort();
}

function renderCard(id, value, detail, isViolated = false) {
  const card = getElement(id);
  card.querySelector("strong").textContent = value;
  card.querySelector("p").textContent = detail;
  card.classList.toggle("violated", isViolated);
}

function renderPower(power, samples) {
  const { watts, powered_machines, unmetered_machines, machine_count, cap, shed_reserve } = power;
  const estimateNote = unmetered_machines > 0 ? `; estimated for ${unmetered_machines} servers` : "";
  const maxWatts = cap?.max_watts ?? Infinity;
  const maxMachines = cap?.max_machines ?? Infinity;
  const describeCap = (kind, limit, format) =>
    limit === Infinity ? `no ${kind} cap` : `${cap.soft ? "soft" : "hard"} cap ${format(limit)}`;

  renderCard(
    "watts",
    formatWatts(watts),
    describeCap("watt", maxWatts, formatWatts) + estimateNote,
    watts > maxWatts || (maxWatts < Infinity && unmetered_machines > 0),
  );
  renderChart("watts", samples, {
    getValue: (sample) => sample.watts,
    getLimit: (sample) => sample.max_watts,
    format: formatWatts,
  });
  renderCard(
    "machines",
    `${powered_machines} of ${machine_count}`,
    describeCap("machine", maxMachines, String),
    powered_machines > maxMachines,
  );
  renderChart("machines", samples, {
    getValue: (sample) => sample.powered_machines,
    getLimit: (sample) => sample.max_machines,
    format: String,
  });
  renderCard(
    "reserve",
    `${shed_reserve.machines} servers, ${formatWatts(shed_reserve.watts)}`,
    `${formatPercent(shed_reserve.machines / (powered_machines || 1))} of the powered servers, ` +
      `in about ${formatNumber(shed_reserve.seconds)} s`,
  );
}

function renderLatency(status, { samples, target_percentile, target_latency_ms }) {
  const latency = samples.at(-1).read_latency_ms;
  const { count, waiting_count: waitingCount } = status.volume_summary;
  const waitNote = waitingCount > 0 ? `; ${waitingCount} of ${count} volumes wait` : "";
  // Only completed reads have a latency.
  let stoppage = waitingCount > 0 ? "waiting" : null;
  if (status.gateways.every((gateway) => gateway.pid === null)) stoppage = "no gateway";
  renderCard(
    "latency",
    latency === null ? (stoppage ?? "no reads") : formatLatency(latency),
    `p${target_percentile}, target ${formatLatency(target_latency_ms)}${waitNote}`,
    latency > target_latency_ms || stoppage !== null,
  );
  renderChart("latency", samples, {
    getValue: (sample) => sample.read_latency_ms,
    getLimit: () => target_latency_ms,
    format: formatLatency,
    isLogarithmic: true,
  });
}

function renderStorage({ nodes, volume_summary, repair, capacity }, samples) {
  const fill = Math.max(0, ...nodes.map((node) => node.log_fill_fraction));
  const offloadedBytes = volume_summary.offloaded_bytes;
  renderCard("logs", formatPercent(fill), `${formatBytes(offloadedBytes)} off-loaded`, fill > 0.9);
  renderChart("logs", samples, {
    getValue: (sample) => sample.log_fill_fraction,
    getLimit: () => 1,
    format: formatPercent,
  });
  const states = Object.entries(volume_summary.state_counts).filter(([, count]) => count > 0);
  renderCard(
    "volume-states",
    volume_summary.count,
    states.map(([state, count]) => `${count} ${state}`).join(", "),
  );
  renderCard(
    "capacity",
    `${formatPercent(capacity.placed_bytes / (capacity.total_bytes || 1))} reserved`,
    `${formatBytes(capacity.placed_bytes)} of ${formatBytes(capacity.total_bytes)}, with replicas` +
      (capacity.provisioned_bytes > capacity.placed_bytes
        ? `; ${formatBytes(capacity.provisioned_bytes)} provisioned`
        : ""),
    capacity.placed_bytes > MAX_PLACED_FRACTION * capacity.total_bytes,
  );
  renderCard(
    "repair",
    `${repair.degraded_volume_count} degraded`,
    `${repair.migrating_volume_count} migrating, ${formatBytes(repair.remaining_bytes)} to copy`,
    repair.degraded_volume_count > 0,
  );
}

function describeServer(node) {
  const disks = countValues(node.disks.map((disk) => disk.state))
    .map(([state, count]) => `${count} ${formatState(state)}`)
    .join(", ");
  const reason = node.reason ? ` (${node.reason})` : "";
  return `${node.name}: ${node.power_state}${reason}; ${formatWatts(node.watts)}; disks: ${disks}`;
}

// Reuses the buttons, so that keyboard focus survives a refresh.
function renderServers() {
  const { nodes } = clusterStatus;
  const map = getElement("servers");
  map.classList.toggle("dense", nodes.length > MAX_LABELLED_SERVER_COUNT);
  if (map.children.length !== nodes.length) {
    map.replaceChildren(...nodes.map(() => createElement("button")));
  }
  nodes.forEach((node, index) => {
    const button = map.children[index];
    button.value = node.name;
    button.title = describeServer(node);
    button.className = `server ${node.power_state}`;
    button.classList.toggle("selected", node.name === selectedServerName);
    button.replaceChildren(
      createElement("span", { className: "name" }, [node.name]),
      ...node.disks.map((disk) => createElement("span", { className: `disk ${disk.state}` })),
    );
  });
  const selected = nodes.find((node) => node.name === selectedServerName);
  getElement("server-detail").textContent = selected
    ? describeServer(selected)
    : "Select a server for its details.";
}

function renderLegend({ nodes }) {
  const createItems = (title, className, states) => [
    createElement("li", {}, [createElement("b", {}, [title])]),
    ...countValues(states).map(([state, count]) =>
      createElement("li", {}, [
        createElement("span", { className: `${className} ${state}` }),
        `${count} ${formatState(state)}`,
      ]),
    ),
  ];
  const disks = nodes.flatMap((node) => node.disks);
  getElement("legend").replaceChildren(
    ...createItems("Servers", "server", nodes.map((node) => node.power_state)),
    ...createItems("Disks", "disk", disks.map((disk) => disk.state)),
  );
}

export function renderOverview(status, timeline) {
  clusterStatus = status;
  renderPower(status.power, timeline.samples);
  renderLatency(status, timeline);
  renderStorage(status, timeline.samples);
  renderLegend(status);
  renderServers();
}

getElement("servers").addEventListener("click", (event) => {
  selectedServerName = event.target.closest("button")?.value;
  renderServers();
});
