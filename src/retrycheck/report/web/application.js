// The views, the filters and the selection. The URL's fragment holds all of them.

const PAGE_ROW_COUNT = 10;
const LABELS = [...wording.labels, "better", "unchecked"];

const changeKeys = new Set(wording.change_keys);
const changes = [...items.filter((item) => changeKeys.has(item.key)), ...facts.filter((f) => f.factChange)];
const views = new Map([
  ...(wording.base_model_hash ? [["Changes", changes]] : []),
  ["Obligations", items.filter((item) => item.obligation || ["unmatched", "unreachable"].includes(item.label))],
  ...(dependencyItems.length ? [["Dependencies", dependencyItems]] : []),
  ["Facts", facts],
  ...(assumptions.length ? [["Assumptions", assumptions]] : []),
  ...(nodes.length ? [["Map", nodes]] : []),
]);
const DEFAULT_VIEW = changes.length ? "Changes" : "Obligations";
// `group` restricts the list to the items of one fact or assumption.
const state = { view: DEFAULT_VIEW, labels: new Set(), group: null, entries: [], selection: null };
const [listElement, details, query, groupFilter] = ["list", "details", "query", "group-filter"].map(
  (id) => document.getElementById(id),
);
const list = new EntryList(listElement, (entry) => changeState(() => selectEntry(entry)));

// Among the changes, an improvement that is no proof must not look like a regression.
function getLabel({ label, change }) {
  const isImprovement = state.view === "Changes" && change?.kind === "better" && label !== "proven";
  return isImprovement ? "better" : label;
}

function showDetails(content) {
  details.replaceChildren(createElement("article", content));
  details.scrollTop = 0;
}

function selectEntry(entry) {
  list.selectRow(state.entries.indexOf(entry));
  if (entry && entry === state.selection) return;
  state.selection = entry;
  const showItems = () => followLink({ [`with-${entry.parameter}`]: entry.key });
  if (!entry) showDetails(createElement("p.muted", "Nothing to show."));
  else if (entry.parameter === "node") showDetails(listNodeDetails(entry));
  else showDetails(entry.items ? listGroupDetails(entry, showItems) : listItemDetails(entry));
}

function createToggle(selector, isPressed, onClick, name, count) {
  const countElement = createElement("span.number", count.toLocaleString("en"));
  const button = createButton(selector, () => changeState(onClick), name, " ", countElement);
  button.setAttribute("aria-pressed", isPressed);
  return button;
}

// Replaces a group of buttons, and keeps the keyboard focus at its index in the group.
function replaceButtons(id, buttons) {
  const group = document.getElementById(id);
  const focusedIndex = [...group.children].indexOf(document.activeElement);
  group.replaceChildren(...buttons);
  buttons[focusedIndex]?.focus();
}

// An obligation, and a change of one, has a row for each finding.
function countSubjects(view) {
  if (view === "Obligations") return report.obligations.length;
  const getSubject = ({ change, key }) => (view === "Changes" && change ? `${change.kind} ${change.id}` : key);
  return new Set(views.get(view).map(getSubject)).size;
}

function showFilters(matches) {
  const tabs = [...views.keys()].map((name) =>
    createToggle("button", name === state.view, () => showView(name), name, countSubjects(name)),
  );
  const presentLabels = new Set(views.get(state.view).map(getLabel));
  const labels = LABELS.filter((x) => presentLabels.has(x) || state.labels.has(x));
  const chips = labels.map((label) => {
    const count = matches.filter((entry) => getLabel(entry) === label).length;
    const isPressed = state.labels.has(label);
    return createToggle(`button.${label}`, isPressed, () => toggleLabel(label), label, count);
  });
  replaceButtons("views", tabs);
  replaceButtons("labels", chips);
  groupFilter.hidden = !state.group;
  groupFilter.textContent = state.group ? escapeControls(`✕ Only for ${state.group.key}`) : "";
}

function applyFilters(preferredEntry = null) {
  const matches = filterEntries(state.group?.items ?? views.get(state.view), query.value);
  state.entries = matches.filter((entry) => !state.labels.size || state.labels.has(getLabel(entry)));
  showFilters(matches);
  const counts = [state.entries, views.get(state.view)].map((x) => x.length.toLocaleString("en"));
  const hasOtherUnit = views.get(state.view).length !== countSubjects(state.view);
  const unit = hasOtherUnit ? " rows. A row is one finding or proof, and the buttons above count rows." : "";
  document.getElementById("count").textContent = `Showing ${counts.join(" of ")}${unit}`;
  list.setEntries(state.entries);
  selectEntry(state.entries.includes(preferredEntry) ? preferredEntry : state.entries[0]);
}

function toggleLabel(label) {
  if (!state.labels.delete(label)) state.labels.add(label);
  applyFilters();
}

function showView(view, preferredEntry = null) {
  Object.assign(state, { view, group: null, labels: new Set() });
  query.value = "";
  applyFilters(preferredEntry);
}

function formatFragment(selection) {
  const { view, labels, group } = state;
  const parameters = [
    ...(selection ? [[selection.parameter ?? "id", selection.key]] : []),
    ...(view === DEFAULT_VIEW ? [] : [["view", view]]),
    ...(query.value ? [["filter", query.value]] : []),
    ...[...labels].map((label) => ["label", label]),
    ...(group ? [[`with-${group.parameter}`, group.key]] : []),
  ];
  return `#${new URLSearchParams(parameters)}`;
}

// Only links add to the history, so that Back returns to the state in which one was followed.
function changeState(applyChange) {
  applyChange();
  history.replaceState(null, "", formatFragment(state.selection));
}

// A link keeps the filters, unless they hide its target.
function handleLinkClick(event) {
  const link = event.target.closest("a");
  const [[parameter, key] = []] = new URLSearchParams(link?.hash.slice(1));
  const entry = entriesByParameter[parameter]?.get(key);
  if (!state.entries.includes(entry) || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  location.hash = formatFragment(entry);
}

function followLink(parameters) {
  location.hash = new URLSearchParams({ view: "Obligations", ...parameters });
}

function readFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const kinds = Object.keys(entriesByParameter);
  const kind = kinds.find((name) => parameters.has(name));
  const entry = entriesByParameter[kind]?.get(parameters.get(kind));
  const groups = kinds.map((name) => entriesByParameter[name].get(parameters.get(`with-${name}`)));
  state.view = views.has(parameters.get("view")) ? parameters.get("view") : DEFAULT_VIEW;
  state.labels = new Set(parameters.getAll("label").filter((x) => LABELS.includes(x)));
  state.group = groups.find((group) => group?.items) ?? null;
  query.value = parameters.get("filter") ?? "";
  applyFilters(entry);
  if (entry && entry !== state.selection) {
    showView([...views].find(([, entries]) => entries.includes(entry))[0], entry);
  } else if (kind && !entry) {
    selectEntry(null);
    showDetails(listAbsenceDetails(parameters.get(kind)));
  }
}

function handleListKey(event) {
  const offsets = { ArrowUp: -1, ArrowDown: 1, PageUp: -PAGE_ROW_COUNT, PageDown: PAGE_ROW_COUNT };
  if (event.target === listElement) Object.assign(offsets, { Home: -Infinity, End: Infinity });
  if (event.key === "Enter") details.focus();
  if (!Object.hasOwn(offsets, event.key) || !state.entries.length) return;
  event.preventDefault();
  const index = state.entries.indexOf(state.selection) + offsets[event.key];
  const entry = state.entries[Math.max(0, Math.min(index, state.entries.length - 1))];
  changeState(() => selectEntry(entry));
}

function listDeadlineNotices() {
  const count = report.obligations.filter((x) => [x.cause, x.check_cause].includes("deadline")).length;
  return count ? [`The deadline left ${formatCount(count, "obligation")} unfinished, so findings may be missing.`] : [];
}

// The details have the focus after Enter, and their first diagram then takes Left and Right.
function handleDetailsKey(event) {
  if (event.target !== details || !["ArrowLeft", "ArrowRight"].includes(event.key)) return;
  details.querySelector(".diagram")?.dispatchEvent(new KeyboardEvent("keydown", { key: event.key, altKey: event.altKey, metaKey: event.metaKey }));
}

function showHeader() {
  const [title, ...summary] = wording.summary;
  const { select } = report.options;
  const parts = [...summary, `model ${report.model_hash.slice(0, 19)}`];
  if (wording.base_model_hash) parts.push(`base ${wording.base_model_hash.slice(0, 19)}`);
  if (select.length) parts.push(`selected ${select.join(", ")}`);
  document.getElementById("title").textContent = title;
  const subtitle = document.getElementById("subtitle");
  subtitle.textContent = escapeControls(parts.join(" · "));
  const notices = [...wording.settings.notices, ...listDeadlineNotices(), ...(wording.rollout?.notes ?? [])];
  subtitle.after(...notices.map((text) => createElement("p.notice", text)));
  const causes = wording.root_causes.map(({ goal, blocked_count: count }, index) => [
    index ? " · " : "Root causes: ",
    createGoalLink(goal),
    ` blocks ${formatCount(count, "obligation")}`,
  ]);
  if (causes.length) subtitle.after(createElement("p.root-causes", causes));
}

details.addEventListener("click", handleLinkClick);
details.addEventListener("keydown", handleDetailsKey);
query.addEventListener("input", () => changeState(applyFilters));
query.addEventListener("keydown", handleListKey);
listElement.addEventListener("keydown", handleListKey);
groupFilter.addEventListener("click", () => {
  changeState(() => showView("Obligations"));
  query.focus();
});
document.addEventListener("keydown", (event) => {
  const isShortcut = event.key === "/" && event.target !== query;
  if (event.key !== "Escape" && !isShortcut) return;
  // By default, Escape would empty the filter's box.
  event.preventDefault();
  if (isShortcut) query.select();
  else listElement.focus();
});
window.addEventListener("hashchange", () => {
  readFragment();
  details.focus();
});
showHeader();
readFragment();
