// Renders the snapshots of `snapshot.rs`. Text from the cluster only ever becomes a text node.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
/** For this many refreshes, a selected problem keeps its outdated numbers, so that it can be copied. */
const MAX_SKIPPED_REFRESH_COUNT = 10;
/** Above this number of groups, their tiles are small. */
const MAX_LARGE_TILE_COUNT = 30;
const AXIS_WIDTH_PX = 26;
/** Room for the last label of each axis. */
const MARGIN_PX = 10;
const MAX_CELL_WIDTH_PX = 88;
/** The least backlog at the end of the color scale, so that a few messages in flight look cold. */
const MIN_SCALE_END = 1000;

const findElement = (selector) => document.querySelector(selector);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const compactFormat = new Intl.NumberFormat("en", { notation: "compact" });
const formatCompact = (value) => (value === null ? "–" : compactFormat.format(Math.round(value)));
const formatInteger = (value) => Math.round(value).toLocaleString("en");
const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

function formatBytes(bytes) {
  if (bytes === null) return "–";
  return bytes >= 2 ** 30 ? `${(bytes / 2 ** 30).toFixed(1)} GiB` : `${(bytes / 2 ** 20).toFixed(1)} MiB`;
}

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

const skippedRefreshCounts = new WeakMap();

/** Counts and returns whether `node` skips this refresh. Only a selected problem does, if only its numbers change. */
function skipRefresh(node, newNode) {
  const removeNumbers = ({ textContent }) => textContent.replace(/[\d.,]+/g, "");
  if (!(node instanceof Text) || node.isEqualNode(newNode) || !node.parentElement.matches("#problems li")) return false;
  if (getSelection().isCollapsed || !getSelection().containsNode(node, true)) return false;
  skippedRefreshCounts.set(node, (skippedRefreshCounts.get(node) ?? 0) + 1);
  return skippedRefreshCounts.get(node) <= MAX_SKIPPED_REFRESH_COUNT && removeNumbers(node) === removeNumbers(newNode);
}

/** Replaces the children of `parent`. It keeps unchanged nodes, so that a refresh does not end their selection. */
function updateChildren(parent, ...children) {
  const newNodes = [...createElement("div", "", ...children).childNodes];
  [...parent.childNodes].slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((newNode, index) => {
    const node = parent.childNodes[index];
    if (!node) parent.append(newNode);
    else if (skipRefresh(node, newNode)) return;
    else if (!node.cloneNode().isEqualNode(newNode.cloneNode())) node.replaceWith(newNode);
    else updateChildren(node, ...newNode.childNodes);
  });
}

const createCell = (...children) => createElement("td", "", ...children);
const createNumberCell = (text) => createElement("td", "number", text);

function createBarCell(fraction) {
  const bar = createElement("div", "");
  bar.style.width = `${100 * fraction}%`;
  return createElement("td", "bar", createElement("div", "", bar));
}

let snapshot;
let selectedGroup;
/** The position of the pointer on the heat map. */
let pointer;

const getPhase = (replica) => replica.status?.phase ?? "unreachable";

function createPhaseMark(replica) {
  const phase = getPhase(replica);
  return createElement("i", ["serving", "no_quorum", "unreachable", "diverged"].includes(phase) ? phase : "waiting");
}

function setVerdict(severity, text) {
  updateChildren(Object.assign(findElement("#verdict"), { className: severity }), text);
  document.title = `${text} · ssc dashboard`;
}

/** A group that gives no details may have any backlog. */
function describeBacklog(groups, knownBacklog) {
  if (groups.every((group) => group.has_details)) return formatInteger(knownBacklog);
  return knownBacklog > 0 ? `at least ${formatInteger(knownBacklog)}` : "unknown";
}

function renderSummary({ cluster, groups, problems, streams }) {
  const replicas = groups.flatMap((group) => group.replicas);
  const availableCount = groups.filter((group) => group.serving_count >= group.quorum_size).length;
  const servingCount = sumValues(groups, (group) => group.serving_count);
  const refusalsPerS = sumValues(groups, (group) => group.refusals_per_s);
  const hasRates = groups.some((group) => group.transactions_per_s !== null);
  const totals = [
    ["Groups with a quorum", `${availableCount} of ${groups.length}`, availableCount < groups.length && "critical"],
    ["Replicas serving", `${servingCount} of ${replicas.length}`, servingCount < replicas.length && "warning"],
    ["Transactions/s", hasRates ? formatInteger(sumValues(groups, (group) => group.transactions_per_s ?? 0)) : "–"],
    ["Refusals/s", hasRates ? formatInteger(refusalsPerS) : "–", refusalsPerS >= 0.5 && "warning"],
    [
      "Stream backlog",
      describeBacklog(
        groups,
        sumValues(streams, (stream) => stream.backlog),
      ),
      streams.some((stream) => stream.isStalled) && "critical",
    ],
  ];
  const createTotal = ([name, value, severity]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", severity || "", value));
  updateChildren(findElement("#totals"), ...totals.map(createTotal));
  updateChildren(findElement("#cluster"), `cluster ${cluster}`);

  const criticalCount = problems.filter((problem) => problem.severity === "critical").length;
  if (criticalCount > 0) setVerdict("critical", formatCount(criticalCount, "critical problem"));
  else if (problems.length > 0) setVerdict("warning", formatCount(problems.length, "warning"));
  else setVerdict("good", "Healthy");
}

function renderProblems({ problems }) {
  const createItem = ({ severity, message }) =>
    createElement("li", severity, createElement("b", "", severity), message);
  updateChildren(findElement("#problems h2"), formatCount(problems.length, "problem"));
  findElement("#problems").hidden = problems.length === 0;
  updateChildren(findElement("#problems ul"), ...problems.map(createItem));
}

/** Keeps the buttons across refreshes, so that they keep the focus. */
function renderGroups({ groups, problems }) {
  const container = findElement("#groups");
  const isDense = container.classList.toggle("dense", groups.length > MAX_LARGE_TILE_COUNT);
  if (container.children.length !== groups.length) {
    container.replaceChildren(...groups.map(() => createElement("button", "")));
    // This balances the heights of the columns.
    const columns = document.querySelectorAll(".column");
    columns[isDense ? 0 : 1].append(findElement("#sync"));
    columns[isDense ? 1 : 0].append(findElement("#services"));
  }
  // The problems are sorted by severity.
  const shownGroup = groups.find(({ group }) => group === (selectedGroup ?? problems[0]?.group)) ?? groups[0];
  for (const [index, { group, serving_count, transactions_per_s, replicas }] of groups.entries()) {
    const button = container.children[index];
    button.className = problems.find((problem) => problem.group === group)?.severity ?? "good";
    button.title = `Group ${group}: ${serving_count} of ${replicas.length} replicas serving`;
    button.ariaPressed = group === shownGroup.group;
    button.onclick = () => {
      selectedGroup = group;
      renderGroups(snapshot);
    };
    updateChildren(
      button,
      createElement("b", "", isDense ? group : `Group ${group}`),
      createElement("span", "", formatCompact(transactions_per_s)),
      createElement("p", "", ...replicas.map(createPhaseMark)),
    );
  }
  renderReplicas(shownGroup);
}

function renderReplicas({ group, serving_count, quorum_size, replicas }) {
  const createRow = (replica) => {
    const { status } = replica;
    const isLeader = status?.phase === "serving" && status.leader === status.replica.member;
    const positions = [status?.epoch, status?.view, status?.height];
    return createElement(
      "tr",
      "",
      createCell(replica.replica, createElement("small", "", isLeader ? "leader" : "")),
      createCell(replica.address),
      createCell(createPhaseMark(replica), getPhase(replica).replace("_", " ")),
      ...positions.map((value) => createNumberCell(status ? formatInteger(value) : "–")),
      ...[status?.state_bytes ?? null, replica.rss_bytes].map(formatBytes).map(createNumberCell),
    );
  };
  const summary = `${serving_count} of ${replicas.length} serving; a quorum is ${quorum_size}`;
  updateChildren(findElement("#replicas h2"), `Group ${group} `, createElement("small", "", summary));
  updateChildren(findElement("#replicas tbody"), ...replicas.map(createRow));
}

function renderSync({ groups }) {
  const createRow = ({ replica, status: { sync }, synced_bytes_per_s: rate }) => {
    const presentBytes = sync.total_bytes - sync.missing_bytes;
    const sizes = `${formatBytes(presentBytes)} of ${formatBytes(sync.total_bytes)}`;
    return createElement(
      "tr",
      "",
      createCell(`Replica ${replica}`),
      createBarCell(presentBytes / Math.max(sync.total_bytes, 1)),
      createNumberCell(sync.total_bytes > 0 ? sizes : "waiting for a checkpoint"),
      createNumberCell(rate ? `${formatBytes(rate)}/s` : ""),
      createNumberCell(rate ? `${formatInteger(sync.missing_bytes / rate)} s left` : ""),
    );
  };
  const replicas = groups.flatMap((group) => group.replicas).filter((replica) => replica.status?.sync);
  updateChildren(findElement("#sync tbody"), ...replicas.map(createRow));
}

function renderServices({ services }) {
  const createRow = ({ service, group, transactions_per_s, queued_call_count, fuel_per_s }) =>
    createElement(
      "tr",
      "",
      Object.assign(createElement("td", "name", service), { title: service }),
      createNumberCell(group),
      createNumberCell(transactions_per_s < 10 ? transactions_per_s.toFixed(1) : formatInteger(transactions_per_s)),
      createNumberCell(formatInteger(queued_call_count)),
      createBarCell(fuel_per_s / services[0].fuel_per_s),
      createNumberCell(formatCompact(fuel_per_s)),
    );
  updateChildren(findElement("#services tbody"), ...services.map(createRow));
}

function describeStream({ source, destination, backlog, lagMs, isStalled }) {
  const age = backlog > 0 ? `, the oldest ${(lagMs / 1000).toFixed(1)} s old` : "";
  return `group ${source} → group ${destination}: ${formatCount(backlog, "message")}${age}${isStalled ? ", stalled" : ""}`;
}

function describeCell({ groups, streams }, row, column) {
  const [source, destination] = [groups[row].group, groups[column].group];
  const stream = streams.find((stream) => stream.source === source && stream.destination === destination);
  if (stream) return describeStream(stream);
  return `group ${source} → group ${destination}: ${groups[row].has_details ? "unused" : "unknown"}`;
}

function renderHeatMap({ groups, streams }) {
  const [canvas, count, scale] = [findElement("canvas"), groups.length, devicePixelRatio];
  const availablePx = findElement("#streams h2").clientWidth - AXIS_WIDTH_PX - MARGIN_PX;
  // Cells of whole device pixels are sharp and equally wide.
  const idealPx = Math.min(MAX_CELL_WIDTH_PX, availablePx / count);
  const cellPx = idealPx * scale < 2 ? idealPx : Math.floor(idealPx * scale) / scale;
  const sizePx = AXIS_WIDTH_PX + count * cellPx + MARGIN_PX;
  canvas.width = canvas.height = Math.ceil(sizePx * scale);
  canvas.style.width = canvas.style.height = `${canvas.width / scale}px`;
  const [context, style] = [canvas.getContext("2d"), getComputedStyle(canvas)];
  const getColor = (name) => style.getPropertyValue(`--${name}`);
  const getOffset = (index) => AXIS_WIDTH_PX + index * cellPx;
  const gapPx = cellPx >= 24 ? 2 : cellPx >= 7 ? 1 : 0;
  const fillCell = (row, column) => context.fillRect(getOffset(column), getOffset(row), cellPx - gapPx, cellPx - gapPx);
  context.scale(scale, scale);
  Object.assign(context, { font: "11px system-ui, sans-serif", textAlign: "center", textBaseline: "middle" });

  const labelStep = [1, 2, 5, 10, 20, 50, 100].find((step) => step * cellPx >= 26) ?? 200;
  for (const [index, { group, has_details }] of groups.entries()) {
    context.fillStyle = getColor(has_details ? "unused" : "unknown");
    groups.forEach((_, column) => column !== index && fillCell(index, column));
    if (index % labelStep !== 0) continue;
    context.fillStyle = getColor("muted");
    context.fillText(group, getOffset(index + 0.5), AXIS_WIDTH_PX - 9);
    context.fillText(group, AXIS_WIDTH_PX / 2 - 2, getOffset(index + 0.5));
  }

  const largest = streams.reduce((a, b) => (b.backlog > (a?.backlog ?? 0) ? b : a), undefined);
  const scaleEnd = Math.max(MIN_SCALE_END, 10 ** Math.ceil(Math.log10(largest?.backlog ?? 1)));
  const [cold, hot, critical, panel, text] = ["cold", "hot", "critical", "panel", "text"].map(getColor);
  context.font = "600 13px system-ui, sans-serif";
  // Retired groups leave gaps in the IDs.
  const indices = new Map(groups.map(({ group }, index) => [group, index]));
  for (const { source, destination, backlog, isStalled } of streams) {
    const [row, column] = [indices.get(source), indices.get(destination)];
    if (row === undefined || column === undefined) continue;
    const heat = Math.log1p(backlog) / Math.log1p(scaleEnd);
    for (const [fillStyle, globalAlpha] of [[cold, 1], isStalled ? [critical, 1] : [hot, heat]]) {
      Object.assign(context, { fillStyle, globalAlpha });
      fillCell(row, column);
    }
    if (cellPx < 36) continue;
    Object.assign(context, { fillStyle: isStalled || heat > 0.55 ? panel : text, globalAlpha: 1 });
    context.fillText(formatCompact(backlog), getOffset(column + 0.5) - 1, getOffset(row + 0.5));
  }
  findElement("#scale-end").textContent = `${formatCompact(scaleEnd)}, logarithmic`;

  const [column, row] = (pointer ?? [-1, -1]).map((offset) => Math.floor((offset - AXIS_WIDTH_PX) / cellPx));
  let caption = largest ? `Largest: ${describeStream(largest)}` : `Waiting messages: ${describeBacklog(groups, 0)}`;
  if (groups[row] && groups[column] && row !== column) {
    Object.assign(context, { strokeStyle: text, globalAlpha: 0.6 });
    context.strokeRect(AXIS_WIDTH_PX, getOffset(row), count * cellPx, cellPx - gapPx);
    context.strokeRect(getOffset(column), AXIS_WIDTH_PX, cellPx - gapPx, count * cellPx);
    caption = describeCell({ groups, streams }, row, column);
  }
  updateChildren(findElement("#streams output"), caption);
}

async function fetchSnapshot() {
  const response = await fetch("snapshot.json", {
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => undefined);
  if (response?.status === 401) throw new Error("Wrong token: open the URL that ssc dashboard printed");
  if (!response?.ok) throw new Error("ssc dashboard does not answer");
  const { streams, ...fields } = await response.json();
  const parseStream = ([source, destination, backlog, lagMs, isStalled]) => ({
    source,
    destination,
    backlog,
    lagMs,
    isStalled,
  });
  return { ...fields, streams: streams.map(parseStream) };
}

async function refreshPage() {
  const main = findElement("main");
  try {
    snapshot = await fetchSnapshot();
    Object.assign(main, { hidden: false, className: "" });
    for (const renderPart of [renderSummary, renderProblems, renderGroups, renderSync, renderServices, renderHeatMap]) {
      renderPart(snapshot);
    }
    findElement("#updated").textContent = `Updated ${new Date().toLocaleTimeString("en-GB")}`;
  } catch (error) {
    main.className = "stale";
    setVerdict("critical", error.message);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

for (const type of ["pointermove", "pointerleave"]) {
  findElement("canvas").addEventListener(type, (event) => {
    pointer = type === "pointermove" ? [event.offsetX, event.offsetY] : undefined;
    renderHeatMap(snapshot);
  });
}
await refreshPage();
