// Builds elements and formats values. Text from the API reaches the page only as text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

export const formatNumber = (value) => value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatDateTime = (time) => new Date(time).toLocaleString("en-GB");
export const formatState = (state) => state.replaceAll("_", " ");
export const formatWatts = (watts) =>
  watts < 1000 ? `${formatNumber(watts)} W` : `${formatNumber(watts / 1000)} kW`;
export const formatLatency = (ms) =>
  ms < 1000 ? `${formatNumber(ms)} ms` : `${formatNumber(ms / 1000)} s`;

export function formatBytes(bytes) {
  const exponent = bytes < 1 ? 0 : Math.floor(Math.log2(bytes) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${formatNumber(bytes / 1024 ** exponent)} ${unit}`;
}

// A cell is text or an element.
export function renderTable(id, rows) {
  const createRow = (cells) =>
    createElement("tr", {}, cells.map((cell) => createElement("td", {}, [cell])));
  getElement(id).replaceChildren(...rows.map(createRow));
}

// Long names are cut off, and show in full as a tooltip.
export const createName = (name, tag = "span") =>
  createElement(tag, { className: "clipped", title: name }, [name]);

export function renderEvents(id, events) {
  const rows = events.map(({ time, type, subject, reason }) => [
    formatDateTime(time),
    formatState(type),
    createName(subject),
    reason,
  ]);
  renderTable(id, rows.reverse());
}
