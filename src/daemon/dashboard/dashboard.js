// Polls the controller and updates the page. Names from the cluster enter the document only as text
// nodes and attribute values, never as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const VOLUME_POLL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_MS = 60 * 60 * 1000;
// The controller records a sample every 5 s. A chart has a gap where samples are further apart.
const MAX_SAMPLE_GAP_MS = 8000;
const MAX_LISTED_SERVERS = 20;
// Up to this many servers, the racks start expanded.
const MAX_EXPANDED_FLEET = 30;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const UNKNOWN = "unknown";
const UNKNOWN_SAMPLE = [null, null, null, null];
const STATE_CLASSES = {
  healthy: "good", up: "good", starting: "muted", unknown: "muted",
  critical: "bad", unavailable: "bad", down: "bad", failed: "bad",
};

const collator = new Intl.Collator("en", { numeric: true });
const searchField = document.getElementById("search");
let samples = [];
let lastSummary = null;
let lastSummaryTime = -Infinity;
let servers = new Map();
let renderedFleet = "";
let volumeRequestCount = 0;
let trafficRequestNumber = 0;  // Of the figures that are shown.
// The counts of degraded and unavailable volumes in the latest sample. Null is unknown.
let volumeCounts = [null, null];

// ---- Elements ----

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createState(state, text = state) {
  return createElement("span", STATE_CLASSES[state] ?? "warning", text);
}

function createTable(headings, rows) {
  const createCell = (content, index) => {
    const cell = createElement("td", "", createElement("span", "", content));
    cell.dataset.label = headings[index];
    return cell;
  };
  return createElement("table", "",
    createElement("tr", "headings", ...headings.map((text) => createElement("th", "", text))),
    ...rows.map((cells) => createElement("tr", "", ...cells.map(createCell))));
}

// Changes only the nodes that differ, which keeps the selection, the focus and expanded racks.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.nodeName !== child.nodeName) {
      current.replaceWith(child);
    } else if (child.nodeType === Node.TEXT_NODE) {
      if (current.data !== child.data) current.data = child.data;
    } else if (!current.isEqualNode(child)) {
      for (const name of new Set([...current.getAttributeNames(), ...child.getAttributeNames()])) {
        if (name === "open") continue;
        if (child.hasAttribute(name)) current.setAttribute(name, child.getAttribute(name));
        else current.removeAttribute(name);
      }
      patchChildren(current, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateContent(id, ...children) {
  patchChildren(document.getElementById(id), [...createElement("div", "", ...children).childNodes]);
}

// ---- Quantities ----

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

function formatTime(time) {
  const date = new Date(time);
  const isToday = date.toDateString() === new Date().toDateString();
  return isToday ? date.toLocaleTimeString() : date.toLocaleString();
}

// ---- Header ----

function renderVerdict(verdict, text, findings) {
  updateContent("verdict", createState(verdict, text));
  document.title = `Buddy: ${text}`;
  updateContent("findings", ...findings.map(({ severity, message }) =>
    createElement("li", "", createState(severity), " ", message)));
}

// The dashboard of another machine may listen on that machine's loopback address only.
function createControllerLink({ name, address, dashboard_address: dashboard }) {
  const isLoopback = (text) => /^(127\.|localhost:|\[::1\])/.test(text);
  if (!dashboard || name === lastSummary.controller) return name;
  if (isLoopback(dashboard) && !isLoopback(address)) {
    const host = address.replace(/:\d+$/, "");
    return `${name} (ssh -L ${dashboard.split(":").at(-1)}:${dashboard} ${host})`;
  }
  const link = createElement("a", "", name);
  link.href = `http://${dashboard}/`;
  return link;
}

function renderControllers(isCurrent) {
  const { controller, status } = lastSummary;
  const createEntry = (process) => {
    const isLeader = [status.control, ...status.cells].some(({ leader }) => leader === process.name);
    return createElement("span", "", createControllerLink(process),
      process.name === controller ? " (this page) " : " ",
      isCurrent ? createState(process.state, isLeader ? "leader" : process.state) : "");
  };
  const createCount = (role, label) => {
    const processes = status.processes.filter((process) => process.role === role);
    const upCount = processes.filter((process) => process.state === "up").length;
    const isGood = upCount > 0 && upCount === processes.length;
    return createElement("span", "", `${label} `, !isCurrent ? createState(UNKNOWN)
      : createState(isGood ? "up" : "warning", `${upCount} of ${processes.length} up`));
  };
  // Of several cells, this lists the page's own controllers, and the table of cells links the others.
  const ownCell = status.processes.find(({ name }) => name === controller)?.cell;
  updateContent("controllers",
    ...status.processes.filter(({ role, cell }) => role === "controller" && cell === ownCell)
      .map(createEntry),
    createCount("etcd", "etcd"), createCount("gateway", "gateways"));
}

// `status` is null if no leader has answered, or its log holds no cluster.
function renderFigures(status) {
  const createFigure = (label, describe) => {
    const [value, detail = "", className = ""] = status ? describe(status) : [UNKNOWN];
    return createElement("div", "panel", createElement("h2", "", label),
      createElement("div", `value ${value === UNKNOWN ? "muted" : className}`, value),
      createElement("div", "muted", detail));
  };
  const describeVolumes = (count, detail, className) => {
    const unknownCount = status.unknown_volume_count;
    if (unknownCount === 0 && status.cells.some((cell) => !cell.is_known)) {
      return [count > 0 ? formatCount(count) : UNKNOWN, "without the unknown cells"];
    }
    if (unknownCount === 0) return [formatCount(count), detail, count > 0 ? className : ""];
    return [count > 0 ? formatCount(count) : UNKNOWN, `${formatCount(unknownCount)} not known`];
  };
  updateContent("figures",
    createFigure("Healthy volumes", ({ volumes }) =>
      describeVolumes(volumes.healthy, "two complete copies", "")),
    createFigure("Degraded", ({ volumes, unknown_volume_count: unknownCount }) =>
      describeVolumes(volumes.degraded - unknownCount, "serving", "warning")),
    createFigure("Unavailable", ({ volumes }) =>
      describeVolumes(volumes.unavailable, "not serving", "bad")),
    createFigure("Servers up", ({ fleet, verdict }) => [
      verdict === "starting" ? UNKNOWN : formatCount(fleet.up_server_count),
      `of ${formatCount(fleet.server_count)}`,
      fleet.up_server_count < fleet.server_count ? "warning" : ""]),
    createFigure("Free space", ({ fleet, verdict }) => [
      verdict === "starting" ? UNKNOWN : formatSize(fleet.free_bytes),
      `of ${formatSize(fleet.capacity_bytes)}`]),
    createFigure("Write p99", ({ traffic }) => (!traffic.is_known ? [UNKNOWN] : [
      traffic.write_p99_seconds > 0 ? formatDuration(traffic.write_p99_seconds) : "–",
      `${formatCount(traffic.writes_per_second)} writes/s`])),
    createFigure("Time to heal", ({ volumes, recopy, unknown_volume_count: unknownCount }) => {
      if (status.cells.some((cell) => !cell.is_known)) return [UNKNOWN];
      if (volumes.degraded + volumes.unavailable === 0) return ["–", "nothing to heal"];
      const seconds = unknownCount > 0 ? null : recopy.seconds_to_heal;
      return [seconds === null ? UNKNOWN : formatDuration(Math.max(seconds, 1)),
        recopy.remaining_bytes > 0 ? `${formatSize(recopy.remaining_bytes)} to re-copy`
          : "no re-copy is running"];
    }));
}

function describeUnknownCells(cells) {
  const numbers = cells.filter((cell) => !cell.is_known).map(({ cell }) => cell);
  return numbers.length === 0 ? "" : ` This omits cell ${numbers.join(", ")}.`;
}

function renderCells({ cells, processes }) {
  document.getElementById("cells").hidden = cells.length === 0;
  const rows = cells.map(({ cell, is_known: isKnown, volumes, ...entry }) => {
    if (!isKnown) return [`${cell}`, createState(UNKNOWN), ...Array(6).fill("–")];
    const leader = processes.find(({ name }) => name === entry.leader);
    return [`${cell}`, createState(entry.verdict),
      `${formatCount(entry.up_server_count)} of ${formatCount(entry.server_count)}`,
      ...[volumes.healthy, volumes.degraded, volumes.unavailable].map(formatCount),
      formatSize(entry.free_bytes), leader ? createControllerLink(leader) : entry.leader];
  });
  const headings =
    ["Cell", "Verdict", "Servers up", "Healthy", "Degraded", "Unavailable", "Free", "Leader"];
  updateContent("cells", createElement("h2", "", "Cells"),
    createElement("div", "scrolling", createTable(headings, rows)));
}

// ---- Charts ----

function createChart(title, index, formatValue) {
  const last = samples.at(-1);
  const spanMs = Math.max(last.time - samples[0].time, 60 * 1000);
  const peak = Math.max(...samples.map(({ values }) => values[index] ?? 0));
  let path = "";
  let previousTime = -Infinity;
  for (const { time, values } of samples) {
    if (values[index] !== null) {
      const x = 100 - (100 * (last.time - time)) / spanMs;
      const point = `${x.toFixed(2)},${(96 - (92 * values[index]) / (peak || 1)).toFixed(1)}`;
      path += time - previousTime > MAX_SAMPLE_GAP_MS ? `M${point}h0` : `L${point}`;
    }
    previousTime = values[index] === null ? -Infinity : time;
  }
  const line = document.createElementNS(SVG_NAMESPACE, "path");
  line.setAttribute("d", path);
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", "0 0 100 100");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  const labels = [`${formatDuration(spanMs / 1000)} ago`, path ? `peak ${formatValue(peak)}` : "",
    last.values[index] === null ? "no current value" : `now ${formatValue(last.values[index])}`];
  return createElement("div", "panel", createElement("h2", "", title), chart,
    createElement("div", "axis muted", ...labels.map((text) => createElement("span", "", text))));
}

function addSample(values) {
  const time = Date.now();
  samples.push({ time, values });
  samples = samples.filter((sample) => sample.time > time - HISTORY_MS);
  updateContent("charts", createChart("Degraded volumes", 0, formatCount),
    createChart("Unavailable volumes", 3, formatCount),
    createChart("Write p99", 1, formatDuration), createChart("Re-copy rate", 2, formatRate));
  const previousCounts = volumeCounts;
  volumeCounts = [values[0], values[3]];
  if (volumeCounts.some((count, index) => count !== previousCounts[index])) refreshVolumes();
}

// Covers the time since this page's last answer: before a reload, or while the tab slept.
async function loadHistory() {
  const history = await fetchJson("api/history");
  const now = Date.now();
  const missed = history.map(({ age_seconds: age, values }) => ({ time: now - 1000 * age, values }))
    .filter(({ time }) => time > lastSummaryTime);
  const endTime = missed[0]?.time ?? Infinity;
  samples = [...samples.filter(({ time }) => time < endTime), ...missed];
}

// ---- Volumes and budgets ----

function renderReasons({ reasons, cells }) {
  const rows = reasons.map((entry) =>
    [formatCount(entry.volume_count), createState(entry.state), entry.reason]);
  updateContent("reasons", createElement("h2", "", "Why volumes are not healthy"),
    rows.length === 0 ? createElement("p", "muted", `All are healthy.${describeUnknownCells(cells)}`)
      : createTable(["Volumes", "State", "Reason"], rows));
}

function renderBudgets({ budget, recopy }) {
  const rows = ["server", "rack", "zone"].map((scope) => {
    const limit = budget[`${scope}_bytes_per_second`];
    const busiest = budget[`${scope}s`][0] ?? { name: "–", used_bytes_per_second: 0 };
    const bar = createElement("progress", "");
    bar.value = limit === 0 ? 0 : busiest.used_bytes_per_second / limit;
    return [scope, busiest.name, bar, formatRate(busiest.used_bytes_per_second),
      limit === 0 ? createState("paused") : formatRate(limit)];
  });
  updateContent("budgets", createElement("h2", "", "Re-copy against the budgets"),
    createTable(["Scope", "Busiest", "Use", "Last 5 s", "Budget"], rows),
    createElement("div", "muted",
      `${formatCount(recopy.running_fill_count)} running, ` +
      `${formatCount(recopy.queued_fill_count)} queued. In total ` +
      `${formatSize(recopy.replay_bytes)} replayed and ` +
      `${formatSize(recopy.full_copy_bytes)} fully copied.`));
}

function createVolumeTable({ volumes, next_after_name: nextName }) {
  const omission = describeUnknownCells(lastSummary?.status.cells ?? []);
  if (volumes.length === 0) return [createElement("p", "muted", `None.${omission}`)];
  const rows = volumes.map(({ traffic, ...volume }) => [
    volume.name, createState(volume.state), volume.primary, volume.buddy,
    volume.retained.join(", ") || "–",
    volume.used_bytes === null ? UNKNOWN : formatSize(volume.used_bytes),
    traffic ? formatCount(traffic.reads_per_second + traffic.writes_per_second) : UNKNOWN,
    volume.reason || "–"]);
  const headings = ["Name", "State", "Primary", "Buddy", "Retained", "Used", "IOPS", "Reason"];
  return [createElement("div", "scrolling", createTable(headings, rows)),
    nextName ? createElement("p", "muted", `The first ${rows.length}. Search for others.`) : "",
    omission ? createElement("p", "muted", omission) : ""];
}

// A page is limited, so the results of `priorityQuery` precede those of `query`.
async function fetchVolumes(query, priorityQuery) {
  const page = await fetchJson(`api/volumes?${query}`);
  if (!priorityQuery) return page;
  const { volumes: first } = await fetchJson(`api/volumes?${priorityQuery}`);
  const names = new Set(first.map(({ name }) => name));
  return { ...page, volumes: [...first, ...page.volumes.filter(({ name }) => !names.has(name))] };
}

function formatLatency(seconds) {
  return seconds === null ? "–" : formatDuration(seconds);
}

const TRAFFIC_HEADINGS = ["IOPS", "Bandwidth", "Mean read", "Mean write", "Longest"];

function formatTraffic(traffic) {
  return [formatCount(traffic.reads_per_second + traffic.writes_per_second),
    formatRate(traffic.read_bytes_per_second + traffic.written_bytes_per_second),
    ...[traffic.mean_read_seconds, traffic.mean_write_seconds, traffic.max_latency_seconds]
      .map(formatLatency)];
}

async function createGuestTable(volumeName) {
  const { guests } = await fetchJson(`api/guests?${volumeName}`);
  if (guests.length === 0) return [createElement("p", "muted", "No gateway has a client of it.")];
  const rows = guests.map((guest) => [guest.attachment || guest.export_name, guest.gateway,
    ...formatTraffic(guest.traffic), formatLatency(guest.mean_throttled_seconds)]);
  return [createElement("div", "scrolling",
    createTable(["Attachment", "Gateway", ...TRAFFIC_HEADINGS, "Mean throttled"], rows))];
}

async function createBusiestTable() {
  const { volumes } = await fetchJson("api/busiest");
  const omission = describeUnknownCells(lastSummary?.status.cells ?? []);
  if (volumes.length === 0) return [createElement("p", "muted", `None has requests.${omission}`)];
  const rows = volumes.map(({ name, primary, traffic }) =>
    [name, primary, ...formatTraffic(traffic)]);
  return [
    createElement("div", "scrolling", createTable(["Name", "Primary", ...TRAFFIC_HEADINGS], rows)),
    omission ? createElement("p", "muted", omission) : ""];
}

// Shows the guests of `volumeName` or, if that is null, the busiest volumes.
async function refreshTraffic(volumeName, requestNumber) {
  const content = await (volumeName === null ? createBusiestTable() : createGuestTable(volumeName))
    .catch((error) => [createElement("p", "muted", `Unknown: ${error.message}`)]);
  if (requestNumber < trafficRequestNumber) return;
  trafficRequestNumber = requestNumber;
  const title = volumeName === null ? "Busiest volumes, at their primaries"
    : `Guests of ${volumeName}, at their gateways`;
  updateContent("traffic", createElement("h2", "", title), ...content);
}

// The name of a server or a gateway selects its volumes, and any other text the volumes whose name
// contains it.
async function refreshVolumes() {
  const requestNumber = ++volumeRequestCount;
  const text = searchField.value.trim();
  const isGateway =
    lastSummary?.status.processes.some(({ role, name }) => role === "gateway" && name === text);
  const key = servers.has(text) ? "server" : isGateway ? "gateway" : "name";
  const relation = { server: "on", gateway: "attached at", name: "whose name contains" }[key];
  const title = text === "" ? "Volumes that are not healthy"
    : `Volumes ${relation} ${text}`;
  const isAnyExpected = text !== "" || volumeCounts.some((count) => count !== 0);
  let content = createVolumeTable({ volumes: [] });
  let exactName = null;
  try {
    const value = encodeURIComponent(text);
    const query = `${key}=${value}`;
    const priorityQuery = text !== "" ? `volume=${value}` : volumeCounts[1] !== 0 && "unavailable";
    if (isAnyExpected) {
      const page = await fetchVolumes(query, priorityQuery);
      content = createVolumeTable(page);
      if (page.volumes[0]?.name === text) exactName = text;
    }
  } catch (error) {
    content = [createElement("p", "muted", `Unknown: ${error.message}`)];
  }
  if (requestNumber !== volumeRequestCount) return;
  updateContent("volumes", createElement("h2", "", title), ...content);
  refreshTraffic(exactName, requestNumber);
}

// ---- Servers ----

function updateServers(entries) {
  const previous = servers;
  servers = new Map(entries.sort((left, right) => collator.compare(left[0], right[0]))
    .map(([name, zone, rack, state, mode, copyCount, absentSeconds]) => {
      // The first estimate stays, so that rounding does not change the text.
      const estimate = Date.now() - 1000 * absentSeconds;
      const earlier = previous.get(name)?.lossTime;
      const lossTime = Math.abs(earlier - estimate) < REQUEST_TIMEOUT_MS ? earlier : estimate;
      return [name, { name, zone, rack, state, mode, copyCount, lossTime }];
    }));
}

function createServerMark({ state, mode }) {
  let className = mode === "active" ? "up" : "planned";
  if (state !== "up") className = STATE_CLASSES[state] === "bad" ? "down" : "impaired";
  return createElement("i", `server ${className}`);
}

function describeServerState({ state, mode, lossTime }) {
  const since = ["down", "disconnected"].includes(state) ? ` since ${formatTime(lossTime)}` : "";
  return `${state}${since}${mode === "active" ? "" : `, ${mode}`}`;
}

function renderServerTable() {
  const text = searchField.value.trim();
  const isMatch = ({ name, zone, rack }) =>
    [name, zone, rack].some((field) => field.toLowerCase().includes(text.toLowerCase()));
  const selected = [...servers.values()].filter((server) =>
    (text === "" ? server.state !== "up" || server.mode !== "active" : isMatch(server)))
    .sort((left, right) => (right.name === text) - (left.name === text));
  const rows = selected.slice(0, MAX_LISTED_SERVERS).map((server) => [server.name, server.zone,
    server.rack, createState(server.state, describeServerState(server)),
    formatCount(server.copyCount)]);
  const title = text === "" ? "Servers that are not up and active"
    : `Servers whose name, zone or rack contains ${text}`;
  updateContent("servers", ...(rows.length === 0 ? [] : [createElement("h2", "", title),
    createElement("div", "scrolling",
      createTable(["Name", "Zone", "Rack", "State", "Copies"], rows)),
    rows.length === selected.length ? "" : createElement("p", "muted",
      `The first ${rows.length} of ${formatCount(selected.length)}. Search, or expand a rack.`)]));
}

function createRack(name, members) {
  const rack = createElement("details", "rack",
    createElement("summary", "", createElement("span", "muted", name),
      ...members.map(createServerMark)),
    ...members.map((server) => createElement("div", "", `${server.name} `,
      createState(server.state, describeServerState(server)))));
  rack.open = servers.size <= MAX_EXPANDED_FLEET;
  return rack;
}

function renderZones(zones) {
  const racks = new Map();
  for (const server of servers.values()) {
    const key = `${server.zone}/${server.rack}`;
    if (!racks.has(key)) racks.set(key, []);
    racks.get(key).push(server);
  }
  updateContent("zones", ...zones.map((zone) => createElement("div", "",
    createElement("h3", zone.up_server_count < zone.server_count ? "warning" : "",
      `${zone.name}: ${zone.up_server_count} of ${zone.server_count} up`),
    createElement("div", "muted space", ""),
    ...zone.groups.map((rack) => rack.name).sort(collator.compare)
      .map((name) => createRack(name, racks.get(`${zone.name}/${name}`) ?? [])))));
}

function renderFleet({ fleet }) {
  // The map has several elements per server, so it is rebuilt only when a server has changed.
  const serializedFleet = JSON.stringify([fleet.server_count, fleet.up_server_count,
    [...servers.values()].map(({ name, zone, rack, state, mode, lossTime }) =>
      [name, zone, rack, state, mode, state === "up" || lossTime])]);
  if (serializedFleet !== renderedFleet) renderZones(fleet.groups);
  renderedFleet = serializedFleet;
  document.querySelectorAll("#zones .space").forEach((element, index) => {
    const zone = fleet.groups[index];
    patchChildren(element, [new Text(`${formatSize(zone.free_bytes)} free, ` +
      `${formatSize(zone.used_bytes)} used, ${formatSize(zone.reserved_bytes)} reserved of ` +
      formatSize(zone.capacity_bytes))]);
  });
}

// ---- Polling ----

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function renderSummary(summary) {
  const { status } = summary;
  const { leader, term } = status.control;
  lastSummary = summary;
  lastSummaryTime = Date.now();
  renderVerdict(status.verdict, status.verdict[0].toUpperCase() + status.verdict.slice(1),
    status.findings);
  const leaderText = leader ? `Leader ${leader}, term ${term}` : "Leader unknown";
  updateContent("control", status.cells.length > 0 ? `${status.cells.length} cells` : leaderText,
    `, updated ${formatTime(lastSummaryTime)}`);
  renderControllers(true);
  const hasCluster = !status.findings.some(({ code }) => code === "no_cluster");
  renderFigures(leader && hasCluster ? status : null);
  addSample(summary.sample);
  document.body.classList.toggle("stale", !summary.servers);
  if (summary.servers) {
    updateServers(summary.servers);
    renderCells(status);
    renderReasons(status);
    renderBudgets(status);
    renderServerTable();
    renderFleet(status);
  }
}

function renderFailure(error) {
  renderVerdict("critical", "No answer", [{
    severity: UNKNOWN,
    message: `${lastSummary?.controller ?? "this controller"} does not answer (${error.message}); ` +
      "try another controller",
  }]);
  updateContent("control", "Leader unknown",
    lastSummary ? `, last answer ${formatTime(lastSummaryTime)}` : "");
  if (lastSummary) renderControllers(false);
  // A request to a silent controller takes REQUEST_TIMEOUT_MS to fail.
  for (const id of ["volumes", "traffic"]) {
    updateContent(id, createElement("p", "muted", `Unknown: ${error.message}`));
  }
  renderFigures(null);
  addSample(UNKNOWN_SAMPLE);
  document.body.classList.add("stale");
}

async function pollSummary() {
  try {
    if (Date.now() - lastSummaryTime > MAX_SAMPLE_GAP_MS) await loadHistory();
    renderSummary(await fetchJson("api/summary"));
  } catch (error) {
    renderFailure(error);
  }
  setTimeout(pollSummary, POLL_INTERVAL_MS);
}

async function pollVolumes() {
  await refreshVolumes();
  setTimeout(pollVolumes, VOLUME_POLL_INTERVAL_MS);
}

searchField.addEventListener("input", () => {
  renderServerTable();
  refreshVolumes();
});
pollSummary();
setTimeout(pollVolumes, VOLUME_POLL_INTERVAL_MS);
