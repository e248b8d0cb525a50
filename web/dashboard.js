// Polls the controller, and shows its alerts and the state of the connection to it.

import { TokenError, fetchJson, hasToken, storeToken } from "./api.js";
import {
  createElement,
  formatDateTime,
  formatSizesInText,
  formatTime,
  getElement,
  renderEvents,
} from "./display.js";
import { refreshEnergy } from "./energy.js";
import { refreshSlowestVolumes } from "./latency.js";
import { renderOverview } from "./overview.js";
import { MAX_VOLUME_COUNT, refreshVolumeDetails, showVolumes } from "./volumes.js";

const STATUS_PATH = `v1/status?cached=true&volume_limit=${MAX_VOLUME_COUNT}`;
const POLL_INTERVAL_MS = 3000;
const MAX_DATA_AGE_MS = 5000;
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
  const shown = details.slice(0, MAX_ALERT_DETAIL_COUNT).map(formatSizesInText);
  if (details.length > shown.length) shown.push(`and ${details.length - shown.length} more`);
  return createElement("li", { className: severity }, [
    createElement("b", {}, [summary]),
    shown.length > 0 ? `: ${shown.join(", ")}` : "",
  ]);
}

async function renderDashboard() {
  const [status, timeline, { events }, { alerts }, health] = await Promise.all(
    [STATUS_PATH, "v1/timeline", "v1/events", "v1/alerts", "v1/health"].map(fetchJson),
  );
  // Without etcd, the alerts of an unconfirmed leader are the only information.
  const isCurrent = health.is_term_confirmed;
  if (isCurrent) updateTime = Date.now();
  standbyUrls = status.standby_urls;
  Object.assign(getElement("dashboard"), { hidden: false, className: isCurrent ? "" : "stale" });
  const age = isCurrent ? `updated ${formatTime(updateTime)}` : "possibly outdated";
  getElement("summary").textContent = `policy ${status.policy}, ${age}`;
  getElement("alerts").replaceChildren(...alerts.map(createBanner));
  renderOverview(status, timeline);
  showVolumes(status);
  renderEvents("events", events);
  refreshEnergy();
  refreshSlowestVolumes();
  if (!isCurrent) throw new Error("etcd has not confirmed that this controller is the leader");
  showNotice();
}

// Any running controller redirects to the leader.
async function createLeaderLinks() {
  const health = await fetch("v1/health", { signal: AbortSignal.timeout(1000) })
    .then((response) => response.json())
    .catch(() => null);
  if (health?.is_term_confirmed) return [];
  const urls = health?.leader_url && !health.is_leader ? [health.leader_url] : standbyUrls;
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
  const age = updateTime ? `Not updated since ${formatDateTime(updateTime)}` : "No data";
  showNotice(`${age}: ${error.message}.`, ...(await createLeaderLinks()));
}

// A request can be pending for long, and a hidden page sends none.
function checkDataAge() {
  const dashboard = getElement("dashboard");
  if (dashboard.hidden || dashboard.className || Date.now() - updateTime < MAX_DATA_AGE_MS) return;
  dashboard.className = "stale";
  getElement("volume-details").classList.add("stale");
  showNotice(`Waiting for the controller. The values are of ${formatDateTime(updateTime)}.`);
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
document.addEventListener("visibilitychange", checkDataAge);
setInterval(checkDataAge, 500);
pollPeriodically();
