// Builds elements and formats values. Text from the API reaches the page only as text nodes.

const MAX_TIME_ONLY_SPAN_MS = 12 * 3600 * 1000;

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, children = []) {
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

// Rewrites the sizes in a sentence of the API, such as "300.0M", like formatBytes.
export const formatSizesInText = (text) =>
  text.replace(/(?<= |^(?=\S+ of ))(\d+(?:\.\d)?)([KMGTP])(?=[ ,;)]|$)/g, (match, value, suffix) =>
    formatBytes(value * 1024 ** ("KMGTP".indexOf(suffix) + 1)),
  );

// A cell is text or an element.
export function renderTable(id, rows) {
  const createRow = (cells) =>
    createElement("tr", {}, cells.map((cell) => createElement("td", {}, [cell])));
  getElement(id).replaceChildren(...rows.map(createRow));
}

// A long name wraps.
export const createName = (name, tag = "span") =>
  createElement(tag, { className: "wrapped", title: name }, [name]);

export function renderEvents(id, events) {
  const rows = events.map(({ time, type, subject, reason }) => [
    formatDateTime(time),
    formatState(type),
    createName(subject),
    formatSizesInText(reason),
  ]);
  renderTable(id, rows.reverse());
}

// Draws one value and its limit for each sample. A null leaves a gap.
export function renderChart(id, samples, { getValue, getLimit, format, isLogarithmic = false }) {
  const svg = getElement(id).querySelector("svg");
  const [left, top, right, bottom] = [52, 6, svg.clientWidth - 2, svg.clientHeight - 16];
  const maximum = Math.max(...samples.flatMap((sample) => [getValue(sample), getLimit(sample)]));
  const [start, end] = [samples[0], samples.at(-1)].map((sample) => Date.parse(sample.time));
  const transform = isLogarithmic ? Math.log1p : (value) => value;
  const scale = (value) => bottom - ((bottom - top) * transform(value)) / transform(maximum || 1);

  function createLine(className, getY) {
    const commands = samples.map((sample, index) => {
      if (getY(sample) === null) return "";
      const x = left + ((right - left) * (Date.parse(sample.time) - start)) / (end - start || 1);
      const y = scale(getY(sample));
      const isFirst = index === 0 || getY(samples[index - 1]) === null;
      return isFirst ? `M${x},${y}h0` : `L${x},${y}`;
    });
    return createSvgElement("path", { class: className, d: commands.join("") });
  }
  const formatEnd = end - start < MAX_TIME_ONLY_SPAN_MS ? formatTime : formatDateTime;
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  svg.replaceChildren(
    createSvgElement("path", { class: "axis", d: `M${left},${top}V${bottom}H${right}` }),
    createLabel(left - 5, top + 4, "end", format(maximum)),
    createLabel(left - 5, bottom, "end", "0"),
    createLabel(left, bottom + 13, "start", formatEnd(start)),
    createLabel(right, bottom + 13, "end", formatEnd(end)),
    createLine("value", getValue),
    createLine("limit", getLimit),
  );
  const limit = getLimit(samples.at(-1));
  if (isLogarithmic && scale(limit) > top + 12) {
    svg.append(createLabel(left - 5, scale(limit) + 3, "end", format(limit)));
  }
}
