// The map: the neighbors of the selected node, above a tile for every node of the model.
// Edges are drawn for one node only, since those of a whole company would cover each other.

const MAX_NEIGHBOR_COUNT = 12;
const MAX_NAMED_TILE_COUNT = 80;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
// The verdict does not depend on color alone.
const VERDICT_SYMBOLS = { disproven: "✕", unknown: "?", accepted: "!", proven: "✓", unchecked: "·" };
const NEIGHBOR_HEADINGS = {
  service: ["Gets inputs from", "Sends to, or counts for"],
  topic: ["Publishers", "Subscribers"],
  flow: ["Services that count for it", ""],
  external: ["Callers", ""],
};

const tiles = new Map();
let overview = null;

function createNodeLink(node, className, hasName) {
  const symbol = createElement("span.symbol", VERDICT_SYMBOLS[node.label]);
  const link = createLink("node", node.key, symbol, hasName ? createElement("span.text", node.id) : null);
  link.classList.add(className, node.label, node.kind);
  link.title = escapeControls(`${node.id}, ${node.message}`);
  link.setAttribute("aria-label", link.title);
  return link;
}

// Returns curves between the middle of one side, and each of `count` rows on the other.
function createEdges(count, isIncoming) {
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  const path = svg.appendChild(document.createElementNS(SVG_NAMESPACE, "path"));
  const curves = Array.from({ length: count }, (_, index) => {
    const [start, end] = isIncoming ? [index + 0.5, count / 2] : [count / 2, index + 0.5];
    return `M0 ${start}C.5 ${start} .5 ${end} 1 ${end}`;
  });
  path.setAttribute("d", curves.join(""));
  svg.setAttribute("viewBox", `0 0 1 ${count}`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  return createElement("div.edges", svg);
}

function createNeighbors(neighbors, heading, isIncoming, limit = MAX_NEIGHBOR_COUNT) {
  const side = createElement(`div.side.${isIncoming ? "senders" : "receivers"}`);
  if (!neighbors.size) return side;
  const links = [...neighbors].sort(compareNodes).slice(0, limit).map((x) => createNodeLink(x, "node", true));
  const showAll = () => {
    const whole = createNeighbors(neighbors, heading, isIncoming, Infinity);
    side.replaceWith(whole);
    whole.querySelectorAll("a")[limit].focus();
  };
  const omittedCount = neighbors.size - links.length;
  side.append(
    createElement("p.muted", `${heading} (${neighbors.size.toLocaleString("en")})`),
    createElement("div.neighbors", links),
    createEdges(links.length, isIncoming),
    omittedCount ? createButton("button", showAll, `Show ${omittedCount.toLocaleString("en")} more`) : createElement("span"),
  );
  return side;
}

function createTileGroup(heading, members) {
  const links = members.map((node) => {
    const tile = createNodeLink(node, "tile", nodes.length <= MAX_NAMED_TILE_COUNT);
    // The keyboard reaches every node through the list.
    tile.tabIndex = -1;
    tiles.set(node, tile);
    return tile;
  });
  return createElement("div.tile-group", heading ? createElement("p.muted", heading) : null, createElement("div.tiles", links));
}

function createOverview() {
  const sections = Object.entries(NODE_KINDS).map(([kind, heading]) => {
    const [members, groups] = [nodes.filter((node) => node.kind === kind), new Map()];
    for (const node of members) addToGroup(groups, node.owner ?? "", node);
    const cards = [...groups].map(([owner, group]) => createTileGroup(owner || (groups.size > 1 ? "No owner" : ""), group));
    const title = `${heading}: ${formatVerdictCounts(members)}`;
    return members.length ? createSection(title, createElement("div.tile-groups", cards)) : null;
  });
  const legend = NODE_LABELS.map((label) => [createElement(`span.badge.${label}`, `${VERDICT_SYMBOLS[label]} ${label}`), " "]);
  const text = "Each tile has its worst verdict, and a topic that of its subscribers. Neighbors of the selection are filled.";
  return createElement("div.overview", sections, createElement("p.legend", legend), createElement("p.muted", text));
}

function listNodeDetails(node) {
  overview ??= createOverview();
  for (const [other, tile] of tiles) {
    tile.classList.toggle("adjacent", other === node || node.senders.has(other) || node.receivers.has(other));
    tile.setAttribute("aria-current", other === node);
  }
  const [senders, receivers] = NEIGHBOR_HEADINGS[node.kind];
  const center = createNodeLink(node, "node", true);
  center.tabIndex = -1;
  center.classList.add("center");
  return [
    createElement("h2", createBadge(node.label), " ", node.key),
    createElement("p.muted", node.message),
    createElement("div.neighborhood", createNeighbors(node.senders, senders, true), center, createNeighbors(node.receivers, receivers, false)),
    overview,
    createListSection("Obligations that are not proven", listItemLinks(node.obligations.filter((x) => x.label !== "proven"))),
  ];
}
