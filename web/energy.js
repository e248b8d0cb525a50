// The power report for a range of dates.

import { fetchJson, sendRequest } from "./api.js";
import { createElement, formatNumber, formatState, getElement, renderTable } from "./display.js";

// Each report makes the controller write its ledger to etcd.
const REFRESH_INTERVAL_MS = 60000;

const form = getElement("energy-range");
// An unedited date follows the controller's default, also past midnight.
const chosenDates = new URLSearchParams();
let nextRefreshTime = 0;

function renderTotal(id, { kwh, estimated_baseline_kwh, estimated_saving_percent }) {
  const isMetered = kwh !== null;
  getElement(id).querySelector("strong").textContent = isMetered
    ? `${estimated_saving_percent.toFixed(1)}% saved`
    : "not metered";
  getElement(id).querySelector("p").textContent = isMetered
    ? `${formatNumber(kwh)} kWh, against a baseline of ${formatNumber(estimated_baseline_kwh)} kWh`
    : "";
}

function createShare(percent) {
  const bar = createElement("span", { className: "bar" });
  bar.style.width = `${percent}px`;
  return createElement("span", {}, [bar, `${percent.toFixed(1)}%`]);
}

function renderReport(report) {
  for (const input of [form.elements.from, form.elements.to]) {
    if (input !== document.activeElement) input.value = report[input.name];
  }
  renderTotal("disks-energy", report.disks);
  renderTotal("cluster-energy", report.cluster);
  getElement("energy-note").textContent =
    "The baseline is an estimate for every server on and every disk spinning." +
    (report.are_causes_estimated ? " The causes are estimated from the states of the disks." : "");
  renderTable(
    "causes",
    report.causes.map(({ name, kwh, share_percent, description }) => [
      formatState(name),
      formatNumber(kwh),
      createShare(share_percent),
      description,
    ]),
  );
}

function showError(error) {
  getElement("energy-error").textContent = error ? `No report: ${error.message}` : "";
}

async function loadReport() {
  const query = String(chosenDates);
  const [result] = await Promise.allSettled([fetchJson(`v1/power/report?volumes=false&${query}`)]);
  if (query !== String(chosenDates)) return;
  showError(result.reason);
  getElement("energy-loading").hidden = true;
  getElement("energy-report").hidden = !result.value;
  nextRefreshTime = Date.now() + (result.value ? REFRESH_INTERVAL_MS : 0);
  if (result.value) renderReport(result.value);
}

export function refreshEnergy() {
  if (Date.now() < nextRefreshTime) return;
  nextRefreshTime = Infinity;
  loadReport();
}

async function downloadCsv() {
  const response = await sendRequest(`v1/power/report?format=csv&${chosenDates}`);
  const href = URL.createObjectURL(await response.blob());
  const download = `energy-${form.elements.from.value}-to-${form.elements.to.value}.csv`;
  createElement("a", { href, download }).click();
  URL.revokeObjectURL(href);
}

function loadChosenDates() {
  getElement("energy-report").hidden = true;
  getElement("energy-loading").hidden = false;
  showError(null);
  loadReport();
}

form.addEventListener("change", ({ target: { name, value } }) => {
  if (value) chosenDates.set(name, value);
  else chosenDates.delete(name);
  loadChosenDates();
});
getElement("energy-month").addEventListener("click", () => {
  chosenDates.set("from", `${new Date().toISOString().slice(0, 7)}-01`);
  chosenDates.delete("to");
  loadChosenDates();
});
getElement("energy-csv").addEventListener("click", () => downloadCsv().catch(showError));
