// Polls the controller, and shows its alerts and the state of the connection to it.

import { TokenError, fetchJson, hasToken, storeToken } from "./api.js";
import { createElement, formatTime, getElement, renderEvents } from "./display.js";
import { refreshEnergy } from "./energy.js";
import { renderOverview } from "./overview.js";
import { refreshVolumeDetails, renderVolumes } from "./volumes.js";

const POLL_INTERVAL_MS = 3000;
const MAX_ALERT_DETAIL_COUNT = 5;

let updateTime = null;
let standbyUrls = [];

function showNotice(...parts) {
  const notice = getElement("notice");
  const content = createElement("span", {}, parts);
  // A replaced link would lose the keyboard focus.
  if (content.textContent !== notice.textContent) notice.replaceChildren(content);
  notice.hidden = parts.length === 0;
}

function createBanner({ severity, summary, details }) {
  const shown = details.slice(0, MAX_ALERT_DETAIL_COUNT);
  if (details.length > shown.length) shown.push(`and ${details.length - shown.length} more`);
  return createElement("li", { className: severity }, [
    createElement("b", {}, [summary]),
    shown.length > 0 ? `: ${shown.join(", ")}` : "",
  ]);
}

async function renderDashboard() {
  const [status, timeline, { events }, { alerts }] = await Promise.all(
    ["v1/status?cached=true", "v1/timeline", "v1/events", "v1/alerts"].map(fetchJson),
  );
  updateTime = Date.now();
  standbyUrls = status.standby_urls;
  Object.assign(getElement("dashboard"), { hidden: false, className: "" });
  getElement("summary").textContent = `policy ${status.policy}, updated ${formatTime(updateTime)}`;
  showNotice();
  getElement("alerts").replaceChildren(...alerts.map(createBanner));
  renderOverview(status, timeline);
  renderVolumes(status.volumes);
  renderEvents("events", events);
  refreshEnergy();
}

// Any running controller redirects to the leader.
async function createLeaderLinks() {
  const health = await fetch("v1/health", { signal: AbortSignal.timeout(1000) })
    .then((response) => response.json())
    .catch(() => null);
  if (health?.is_leader) return [];
  const urls = health?.leader_url ? [health.leader_url] : standbyUrls;
  return urls
    .filter((url) => /^https?:\/\//.test(url))
    .flatMap((href, index) => [
      index === 0 ? " Go to the leader through " : " or ",
      createElement("a", { href }, [href]),
    ]);
}

async function showFailure(error) {
  if (error instanceof TokenError) {
    getElement("dashboard").hidden = true;
    getElement("volume-dialog").close();
    return showNotice(error.message);
  }
  getElement("dashboard").className = "stale";
  const age = updateTime ? `Not updated since ${formatTime(updateTime)}` : "No data";
  showNotice(`${age}: ${error.message}.`, ...(await createLeaderLinks()));
}

async function refreshPage() {
  if (hasToken() && !document.hidden) {
    await Promise.all([renderDashboard().catch(showFailure), refreshVolumeDetails()]);
  }
  getElement("login").hidden = hasToken();
}

async function pollPeriodically() {
  await refreshPage();
  setTimeout(pollPeriodically, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  event.target.reset();
  refreshPage();
});
pollPeriodically();
