// Polls the controller's API. Text from the API reaches the page only as text nodes.

const POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_ROW_COUNT = 100;
const MAX_LABELLED_SERVER_COUNT = 100;
const MAX_PLACED_FRACTION = 0.85;
const TOKEN_KEY = "spindown-token";

let clusterStatus = null;
let selectedServerName = null;

const getElement = (id) => document.getElementById(id);

function createElement(tag, properties = {}, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

const formatNumber = (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
const formatState = (state) => state.replaceAll("_", " ");
const formatWatts = (watts) =>
  watts < 1000 ? `${formatNumber(watts)} W` : `${formatNumber(watts / 1000)} kW`;
const formatLatency = (ms) =>
  ms < 1000 ? `${formatNumber(ms)} ms` : `${formatNumber(ms / 1000)} s`;

function formatBytes(bytes) {
  const exponent = bytes < 1 ? 0 : Math.floor(Math.log2(bytes) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${formatNumber(bytes / 1024 ** exponent)} ${unit}`;
}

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

// Draws one value and its limit for each sample. A null leaves a gap.
function renderChart(id, samples, { getValue, getLimit, format }) {
  const svg = getElement(id).querySelector("svg");
  const [left, top, right, bottom] = [52, 6, svg.clientWidth - 2, svg.clientHeight - 16];
  const maximum = Math.max(...samples.flatMap((sample) => [getValue(sample), getLimit(sample)]));
  const [start, end] = [samples[0], samples.at(-1)].map((sample) => Date.parse(sample.time));

  function createLine(className, getY) {
    const commands = samples.map((sample, index) => {
      if (getY(sample) === null) return "";
      const x = left + ((right - left) * (Date.parse(sample.time) - start)) / (end - start || 1);
      const y = bottom - ((bottom - top) * getY(sample)) / (maximum || 1);
      const isFirst = index === 0 || getY(samples[index - 1]) === null;
      return isFirst ? `M${x},${y}h0` : `L${x},${y}`;
    });
    return createSvgElement("path", { class: className, d: commands.join("") });
  }
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  svg.replaceChildren(
    createSvgElement("path", { class: "axis", d: `M${left},${top}V${bottom}H${right}` }),
    createLabel(left - 5, top + 4, "end", format(maximum)),
    createLabel(left - 5, bottom, "end", "0"),
    createLabel(left, bottom + 13, "start", formatTime(start)),
    createLabel(right, bottom + 13, "end", formatTime(end)),
    createLine("value", getValue),
    createLine("limit", getLimit),
  );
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

function renderLatency({ samples, target_percentile, target_latency_ms }) {
  const latency = samples.at(-1).read_latency_ms;
  renderCard(
    "latency",
    latency === null ? "no reads" : formatLatency(latency),
    `p${target_percentile}, target ${formatLatency(target_latency_ms)}`,
    latency > target_latency_ms,
  );
  renderChart("latency", samples, {
    getValue: (sample) => sample.read_latency_ms,
    getLimit: () => target_latency_ms,
    format: formatLatency,
  });
}

function renderStorage({ nodes, volumes, repair, capacity }, samples) {
  const fill = Math.max(0, ...nodes.map((node) => node.log_fill_fraction));
  const offloadedBytes = volumes.reduce((sum, volume) => sum + volume.offloaded_bytes, 0);
  renderCard("logs", formatPercent(fill), `${formatBytes(offloadedBytes)} off-loaded`, fill > 0.9);
  renderChart("logs", samples, {
    getValue: (sample) => sample.log_fill_fraction,
    getLimit: () => 1,
    format: formatPercent,
  });
  const states = countValues(volumes.map((volume) => volume.state));
  renderCard(
    "volume-states",
    volumes.length,
    states.map(([state, count]) => `${count} ${state}`).join(", "),
  );
  renderCard(
    "capacity",
    `${formatPercent(capacity.placed_bytes / (capacity.total_bytes || 1))} reserved`,
    `${formatBytes(capacity.placed_bytes)} of ${formatBytes(capacity.total_bytes)}, with replicas`,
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

function renderTable(id, rows) {
  const createRow = (cells) =>
    createElement("tr", {}, cells.map((cell) => createElement("td", {}, [cell])));
  getElement(id).replaceChildren(...rows.slice(0, MAX_ROW_COUNT).map(createRow));
}

function renderVolumes() {
  const getUrgency = (volume) =>
    (volume.blocked_reason ? 4 : 0) + volume.replicas - volume.redundancy;
  const rows = clusterStatus.volumes
    .filter((volume) => volume.name.includes(getElement("volume-filter").value))
    .sort((a, b) => getUrgency(b) - getUrgency(a) || b.offloaded_bytes - a.offloaded_bytes)
    .map((volume) => [
      volume.name,
      volume.state,
      formatBytes(volume.size_bytes),
      formatBytes(volume.offloaded_bytes),
      `${volume.redundancy} of ${volume.replicas}`,
      volume.blocked_reason ||
        (volume.repair_bytes > 0 ? `a copy of ${formatBytes(volume.repair_bytes)}` : ""),
    ]);
  renderTable("volumes", rows);
}

function renderEvents({ events }) {
  const rows = events.map(({ time, type, subject, reason }) => [
    formatTime(time),
    formatState(type),
    subject,
    reason,
  ]);
  renderTable("events", rows.reverse());
}

function showAlert(message) {
  Object.assign(getElement("alert"), { textContent: message, hidden: !message });
}

function describePowerAlert({ is_emergency, cap }) {
  if (is_emergency) return "Power emergency: the cluster admits no writes.";
  return cap?.obstacle ? `The power cap is not met: ${cap.obstacle}` : "";
}

function describeEtcdAlert(members) {
  const urls = members.filter((member) => !member.is_healthy).map((member) => member.url);
  return urls.length > 0 ? `Unhealthy etcd members: ${urls.join(", ")}` : "";
}

async function fetchJson(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    redirect: "manual",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.type === "opaqueredirect") {
    throw new Error("another controller is the leader; reload the page to go there");
  }
  if (response.status === 401) sessionStorage.removeItem(TOKEN_KEY);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function renderDashboard() {
  const [status, timeline, events] = await Promise.all(
    ["v1/status?cached=true", "v1/timeline", `v1/events?limit=${MAX_ROW_COUNT}`].map(fetchJson),
  );
  clusterStatus = status;
  getElement("dashboard").hidden = false;
  getElement("summary").textContent = `policy ${status.policy}, updated ${formatTime(Date.now())}`;
  showAlert(describePowerAlert(status.power) || describeEtcdAlert(status.etcd_members));
  renderPower(status.power, timeline.samples);
  renderLatency(timeline);
  renderStorage(status, timeline.samples);
  renderLegend(status);
  renderServers();
  renderVolumes();
  renderEvents(events);
}

async function refreshPage() {
  try {
    if (sessionStorage.getItem(TOKEN_KEY) && !document.hidden) await renderDashboard();
  } catch (error) {
    showAlert(`Cannot update the dashboard: ${error.message}`);
  }
  getElement("login").hidden = Boolean(sessionStorage.getItem(TOKEN_KEY));
}

async function pollPeriodically() {
  await refreshPage();
  setTimeout(pollPeriodically, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  refreshPage();
});
getElement("servers").addEventListener("click", (event) => {
  selectedServerName = event.target.closest("button")?.value;
  renderServers();
});
getElement("volume-filter").addEventListener("input", renderVolumes);
pollPeriodically();
