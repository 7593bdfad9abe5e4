// Polls /api/summary and redraws the page. Names from the cluster enter the document only as text
// nodes and attribute values, never as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const HISTORY_MS = 10 * 60 * 1000;
// An idle leader appends a record every 100 ms.
const MAX_LOG_SILENCE_MS = 3000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

const samples = [];
const collator = new Intl.Collator("en", { numeric: true });
let renderedFleet = "";
let lastLogChange = { index: null, time: 0 };

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings),
    ...rows.map((cells) => createRow("td", cells)));
}

function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = bytes < 1 ? 0 : Math.floor(Math.log2(bytes) / 10);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

function formatRate(bytesPerSecond) {
  return `${formatSize(bytesPerSecond)}/s`;
}

function formatDuration(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  if (seconds < 120) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

function countUnhealthy({ volumes }) {
  return volumes.degraded + volumes.unavailable;
}

function renderVerdict(className, text) {
  replaceContent("verdict", createElement("span", className, text));
  document.title = `Buddy: ${text}`;
}

// A controller that is cut off would report the rest of the cluster as down.
function isOutdated({ control }) {
  const time = performance.now();
  if (control.log_index !== lastLogChange.index) lastLogChange = { index: control.log_index, time };
  return time - lastLogChange.time > MAX_LOG_SILENCE_MS;
}

function renderHeader(status) {
  const { volumes, fleet, control } = status;
  const absentCount = fleet.server_count - fleet.up_server_count;
  if (volumes.unavailable > 0) renderVerdict("bad", "Some volumes are unavailable");
  else if (volumes.degraded > 0) renderVerdict("warning", "Degraded, all volumes are serving");
  else if (absentCount > 0) renderVerdict("warning", "Volumes are healthy, some servers are not");
  else renderVerdict("good", "Healthy");
  replaceContent("control", `Leader ${control.leader || "unknown"}, term ${control.term}, ` +
    `updated ${new Date().toLocaleTimeString()}`);
  replaceContent("warnings", ...status.warnings.map((text) => createElement("p", "panel", text)));
}

function formatTimeToHeal(status) {
  if (countUnhealthy(status) === 0) return "–";
  const seconds = status.recopy.seconds_to_heal;
  return seconds === null ? "unknown" : formatDuration(Math.max(seconds, 1));
}

function renderFigures(status) {
  const { volumes, fleet, traffic, recopy, control } = status;
  const getLeaderDetail = (text) => (control.append_count > 0 ? text : "shown by the leader");
  const createFigure = (label, value, detail, className = "") =>
    createElement("div", "panel", createElement("h2", "", label),
      createElement("div", `value ${className}`, value), createElement("div", "muted", detail));
  replaceContent("figures",
    createFigure("Healthy volumes", formatCount(volumes.healthy), "two complete copies"),
    createFigure("Degraded", formatCount(volumes.degraded), "serving",
      volumes.degraded > 0 ? "warning" : ""),
    createFigure("Unavailable", formatCount(volumes.unavailable), "not serving",
      volumes.unavailable > 0 ? "bad" : ""),
    createFigure("Servers up", formatCount(fleet.up_server_count),
      `of ${formatCount(fleet.server_count)}`,
      fleet.up_server_count < fleet.server_count ? "warning" : ""),
    createFigure("Write p99",
      traffic.writes_per_second > 0 ? formatDuration(traffic.write_p99_seconds) : "–",
      getLeaderDetail(`${formatCount(traffic.writes_per_second)} writes/s`)),
    createFigure("Time to heal", formatTimeToHeal(status),
      getLeaderDetail(recopy.remaining_bytes > 0 ? `${formatSize(recopy.remaining_bytes)} to re-copy`
        : "no re-copy is running")));
}

function createChart(title, key, formatValue) {
  const endTime = samples.at(-1).time;
  const spanMs = Math.max(endTime - samples[0].time, 60 * 1000);
  const peak = Math.max(...samples.map((sample) => sample[key]));
  const points = samples.map((sample) =>
    `${100 - (100 * (endTime - sample.time)) / spanMs},${98 - (96 * sample[key]) / (peak || 1)}`);
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute("points", points.join(" "));
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", "0 0 100 100");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  const labels = [`${formatDuration(spanMs / 1000)} ago`, `peak ${formatValue(peak)}`,
    `now ${formatValue(samples.at(-1)[key])}`];
  return createElement("div", "panel", createElement("h2", "", title), chart,
    createElement("div", "axis muted", ...labels.map((text) => createElement("span", "", text))));
}

function renderCharts(status) {
  const time = performance.now();
  samples.push({
    time,
    unhealthyCount: countUnhealthy(status),
    p99Seconds: status.traffic.write_p99_seconds,
    recopyRate: status.recopy.bytes_per_second,
  });
  while (samples[0].time < time - HISTORY_MS) samples.shift();
  replaceContent("charts",
    createChart("Degraded or unavailable volumes", "unhealthyCount", formatCount),
    createChart("Write p99", "p99Seconds", formatDuration),
    createChart("Re-copy rate", "recopyRate", formatRate));
}

function renderReasons({ reasons }) {
  const rows = reasons.map((entry) => [
    formatCount(entry.volume_count),
    createElement("span", entry.state === "unavailable" ? "bad" : "warning", entry.state),
    entry.reason,
    entry.example_volume,
  ]);
  replaceContent("reasons", rows.length === 0 ? createElement("p", "muted", "None.")
    : createTable(["Volumes", "State", "Reason", "Example"], rows));
}

function renderBudgets({ budget, recopy }) {
  const rows = ["server", "rack", "zone"].map((scope) => {
    const limit = budget[`${scope}_bytes_per_second`];
    const busiest = budget[`${scope}s`][0] ?? { name: "–", used_bytes_per_second: 0 };
    const bar = createElement("progress", "");
    bar.value = limit === 0 ? 0 : busiest.used_bytes_per_second / limit;
    return [scope, busiest.name, bar, formatRate(busiest.used_bytes_per_second),
      limit === 0 ? createElement("span", "warning", "paused") : formatRate(limit)];
  });
  replaceContent("budgets", createTable(["Scope", "Busiest", "", "Last 5 s", "Budget"], rows),
    createElement("div", "muted",
      `${formatCount(recopy.running_fill_count)} running, ` +
      `${formatCount(recopy.queued_fill_count)} queued. In total ` +
      `${formatSize(recopy.replay_bytes)} replayed and ` +
      `${formatSize(recopy.full_copy_bytes)} fully copied.`));
}

function createServer([name, , , state, mode, copyCount]) {
  let className = mode === "active" ? "up" : "planned";
  if (state !== "up") className = state === "down" || state === "failed" ? "down" : "impaired";
  const cell = createElement("i", `server ${className}`);
  cell.title = `${name}: ${state}, ${mode}, ${copyCount} copies`;
  return cell;
}

function createZone(zone, serversByRack) {
  const racks = zone.groups.map((rack) => rack.name).sort(collator.compare).map((rack) => {
    const servers = serversByRack.get(`${zone.name}/${rack}`) ?? [];
    return createElement("div", "rack", createElement("span", "muted", rack),
      createElement("div", "", ...servers.map(createServer)));
  });
  const heading = `${zone.name}: ${zone.up_server_count} of ${zone.server_count} up`;
  return createElement("div", "",
    createElement("h3", zone.up_server_count < zone.server_count ? "warning" : "", heading),
    createElement("div", "muted space"), ...racks);
}

function renderFleet({ fleet }, servers) {
  // The map has an element per server, so it is rebuilt only when a server has changed.
  const serializedFleet = JSON.stringify(servers);
  if (serializedFleet !== renderedFleet) {
    renderedFleet = serializedFleet;
    const serversByRack = new Map();
    for (const server of servers.sort((left, right) => collator.compare(left[0], right[0]))) {
      const key = `${server[1]}/${server[2]}`;
      if (!serversByRack.has(key)) serversByRack.set(key, []);
      serversByRack.get(key).push(server);
    }
    replaceContent("zones", ...fleet.groups.map((zone) => createZone(zone, serversByRack)));
  }
  document.querySelectorAll("#zones .space").forEach((element, index) => {
    const zone = fleet.groups[index];
    element.textContent = `${formatSize(zone.used_bytes)} used, ` +
      `${formatSize(zone.reserved_bytes)} reserved of ${formatSize(zone.capacity_bytes)}`;
  });
}

async function refreshPage() {
  try {
    const response = await fetch("api/summary", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const { status, servers } = await response.json();
    renderHeader(status);
    renderFigures(status);
    renderCharts(status);
    renderReasons(status);
    renderBudgets(status);
    renderFleet(status, servers);
    const isStale = isOutdated(status);
    if (isStale) renderVerdict("bad", "Outdated: this controller hears no leader. Try another one");
    document.body.classList.toggle("stale", isStale);
  } catch (error) {
    renderVerdict("bad", `No answer from this controller (${error.message})`);
    document.body.classList.add("stale");
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
