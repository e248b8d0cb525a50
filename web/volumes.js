// The table of volumes, and the dialog with the details of one.

import { fetchJson } from "./api.js";
import {
  createName,
  formatBytes,
  formatDateTime,
  formatSizesInText,
  formatState,
  formatWatts,
  getElement,
  renderEvents,
  renderTable,
} from "./display.js";
import { refreshVolumeLatency } from "./latency.js";

export const MAX_VOLUME_COUNT = 500;
const DEFAULT_ROW_COUNT = 100;

const dialog = getElement("volume-dialog");
let clusterStatus = null;
let maxRowCount = DEFAULT_ROW_COUNT;
let selectedName = null;

const describeProgress = ({ blocked_reason, repair_status }) =>
  [blocked_reason, repair_status && `repair ${formatSizesInText(repair_status)}`]
    .filter(Boolean)
    .join("; ");

const getFilter = () => getElement("volume-filter").value.trim().toLowerCase();

// The status of a large cluster has only the most urgent volumes, so the controller searches.
export async function showVolumes(status = clusterStatus) {
  clusterStatus = status;
  const filter = getFilter();
  if (!filter || status.volumes.length >= status.volume_summary.count) {
    return renderVolumes(status.volumes);
  }
  const query = new URLSearchParams({ cached: true, limit: MAX_VOLUME_COUNT, name_contains: filter });
  const [{ value }] = await Promise.allSettled([fetchJson(`v1/volumes?${query}`)]);
  if (value && filter === getFilter()) renderVolumes(value.volumes);
}

function renderVolumes(volumes) {
  // A row that is replaced while it is pressed gets no click event.
  if (getElement("volumes").matches(":active")) return;
  const getUrgency = (volume) =>
    (volume.blocked_reason ? 4 : 0) + volume.replicas - volume.redundancy;
  const filter = getFilter();
  const matches = volumes
    .filter((volume) => volume.name.toLowerCase().includes(filter))
    .sort((a, b) => getUrgency(b) - getUrgency(a) || a.name.localeCompare(b.name));
  const rows = matches
    .slice(0, maxRowCount)
    .map((volume) => [
      createName(volume.name, "button"),
      volume.state,
      formatBytes(volume.size_bytes),
      formatBytes(volume.offloaded_bytes),
      `${volume.redundancy} of ${volume.replicas}`,
      describeProgress(volume),
    ]);
  const focusedName = getElement("volumes").querySelector(":focus")?.title;
  renderTable("volumes", rows);
  for (const [button] of rows) {
    button.classList.add("link");
    if (button.title === focusedName) button.focus({ preventScroll: true });
  }
  const { count } = clusterStatus.volume_summary;
  getElement("volume-count").textContent = `${rows.length} of ${count} volumes`;
  Object.assign(getElement("show-all-volumes"), {
    hidden: matches.length <= DEFAULT_ROW_COUNT,
    textContent: maxRowCount === DEFAULT_ROW_COUNT ? "Show more" : "Show fewer",
  });
}

function describeConnections(connections) {
  if (connections === null) return [["unknown, because etcd does not answer"]];
  if (connections.length === 0) return [["none"]];
  return connections.map((connection) => [
    `${connection.client_name} ${connection.client_address}`,
    formatDateTime(connection.open_time),
    connection.is_writer ? "writer" : "reader",
    connection.gateway + (connection.is_gateway_up ? "" : " (down)"),
  ]);
}

function describeDisk({ node, index, state, pending_bytes, cause_description, awake_volumes }) {
  const sharers = awake_volumes.length > 0 ? `; also awake on it: ${awake_volumes.join(", ")}` : "";
  return [
    `${index} of ${node}`,
    formatState(state),
    formatBytes(pending_bytes),
    cause_description ? cause_description + sharers : "",
  ];
}

function renderDetails(volume, explanation) {
  const { watts, always_on_watts, events_start } = explanation;
  const facts = [
    ["State", `${explanation.state}: ${explanation.reason}`],
    ["Status", describeProgress(volume)],
    ["Last woken by", explanation.last_wake_reason],
    ["Volume", `${formatBytes(volume.size_bytes)}, ${volume.class}, managed by ${volume.manager}`],
    ["Thin", volume.is_thin && `${formatBytes(volume.reserved_bytes)} reserved`],
    ["Power", `${formatWatts(watts)}; ${formatWatts(always_on_watts)} if always on`],
  ];
  renderTable("volume-facts", facts.filter(([, text]) => text));
  renderTable("volume-disks", explanation.disks.map(describeDisk));
  renderTable("volume-connections", describeConnections(volume.connections));
  renderEvents("volume-events", explanation.events);
  getElement("volume-events-note").textContent = events_start
    ? `The cluster keeps no event from before ${formatDateTime(events_start)}.`
    : "";
}

export async function refreshVolumeDetails() {
  if (!dialog.open) return;
  const name = selectedName;
  const paths = ["", "/explanation"].map(
    (suffix) => `v1/volumes/${encodeURIComponent(name)}${suffix}?cached=true`,
  );
  const [{ value, reason }] = await Promise.allSettled([Promise.all(paths.map(fetchJson))]);
  if (name !== selectedName) return;
  getElement("volume-error").textContent = reason ? `Not up to date: ${reason.message}` : "";
  getElement("volume-details").classList.toggle("stale", Boolean(reason));
  if (reason) return;
  renderDetails(...value);
  getElement("volume-details").hidden = false;
  refreshVolumeLatency(name);
}

function openClickedVolume(event) {
  const button = event.target.closest("tr")?.querySelector("button");
  if (!button) return;
  selectedName = button.title;
  getElement("volume-name").textContent = selectedName;
  getElement("volume-details").hidden = true;
  dialog.showModal();
  refreshVolumeDetails();
}

getElement("volumes").addEventListener("click", openClickedVolume);
getElement("slow-volumes").addEventListener("click", openClickedVolume);
getElement("volume-period").addEventListener("change", () => refreshVolumeLatency(selectedName));
getElement("volume-filter").addEventListener("input", () => showVolumes());
getElement("show-all-volumes").addEventListener("click", () => {
  maxRowCount = maxRowCount === DEFAULT_ROW_COUNT ? MAX_VOLUME_COUNT : DEFAULT_ROW_COUNT;
  showVolumes();
});
