// The right pane: the explanation of one item or of one group.

const MAX_LINK_COUNT = 30;
const NOTE_HEADINGS = {
  accepted: "Accepted",
  step: "The step",
  table: "The table with the final state",
  edit: "If the design is intended",
  blocker: "The check that blocks it",
  why: "Why this is a violation",
  fix: "The usual fix",
  hint: "Hint",
  help: "What to do",
  accept: "To accept it",
};

function createLink(parameter, key, ...children) {
  const link = createElement("a", children);
  link.href = `#${new URLSearchParams({ [parameter]: key })}`;
  return link;
}

function limitLines(entries, describeEntry) {
  const lines = entries.slice(0, MAX_LINK_COUNT).map(describeEntry);
  const omittedCount = entries.length - lines.length;
  return omittedCount ? [...lines, `and ${omittedCount.toLocaleString("en")} more`] : lines;
}

function listItemLinks(items) {
  return limitLines(items, ({ key, id, label, finding }) => [
    createBadge(label),
    " ",
    createLink("id", key, id),
    finding?.target ? ` · ${finding.kind} on ${finding.target}` : null,
  ]);
}

function createFactLink({ path }) {
  const fact = factsByKey.get(formatFactPath(path));
  return [createLink("fact", fact.key, createElement("code", fact.key)), `: ${fact.message}`];
}

function createNoteSection([label, text, yamlLines]) {
  if (!Object.hasOwn(NOTE_HEADINGS, label)) return null;
  const yaml = createElement("pre");
  yaml.textContent = yamlLines.map(escapeControls).join("\n");
  const paragraph = createElement("p", formatProse(text));
  return createSection(NOTE_HEADINGS[label], paragraph, yamlLines.length ? yaml : null);
}

function listCallees(name) {
  const names = new Set([name]);
  for (const caller of names) {
    for (const key of operations.get(caller)?.targets ?? []) {
      if (key.startsWith("operation ")) names.add(key.slice("operation ".length));
    }
  }
  return [...names].slice(1).flatMap((callee) => operations.get(callee) ?? []);
}

function listEffectMarks(subject) {
  const effect = report.declarations?.[subject.replace(/^external /, "effect ")];
  if (effect?.members.once_per !== "step") return [];
  return [{ kind: "once_per: step", subject, location: effect.location }];
}

function listTrustedMarks({ id, requirement }) {
  const { marks = [], peers = [], targets = [] } = operations.get(getOperationName(id)) ?? {};
  const peerMarks = [...peers, ...(requirement.joined ?? [])].flatMap((x) => operations.get(x).marks);
  const callees = id.endsWith("/recoverability") ? listCallees(getOperationName(id)) : [];
  const applicable = [
    ...marks.filter(({ kind, subject }) => kind !== "with: []" || id.endsWith(`/${subject}`)),
    ...peerMarks.filter(({ kind }) => kind !== "with: []"),
    ...callees.flatMap((callee) => callee.marks).filter(({ kind }) => kind === "abandoned"),
    ...targets.flatMap(listEffectMarks),
  ];
  return [...new Map(applicable.map((mark) => [JSON.stringify(mark), mark])).values()];
}

function listProofSections(obligation) {
  const { intent } = obligation;
  const limits = intent ? { inputs: obligation.bounds.inputs, faults: intent.fault_bound } : obligation.bounds;
  const bounds = Object.entries(limits).map((entry) => entry.join("="));
  const itemCount = operations.get(getOperationName(obligation.id))?.item_count;
  const scope = `, for all bounds${itemCount ? ` except items=${itemCount}` : ""}.`;
  const proof =
    obligation.method === "rule"
      ? [
          createElement("p", "Rule ", createElement("code", obligation.rule), scope),
          createElement("p.muted", formatProse(wording.rules[obligation.rule] ?? "")),
        ]
      : createElement("p", `By ${obligation.method}, within the bounds ${bounds.join(", ")}.`);
  const marks = listTrustedMarks(obligation).map(({ kind, subject, location }) => [
    createElement("code", kind),
    ` on ${subject} (${formatLocation(location)})`,
  ]);
  const assumptionLinks = (obligation.assumptions ?? []).map(({ code, text }) => [
    createLink("assumption", code, code),
    ": ",
    formatProse(text),
  ]);
  const factLinks = obligation.consumed_facts.map(createFactLink);
  return [
    createSection("Proof", proof),
    createListSection("Roots", intent?.roots ?? []),
    createListSection("Consumed facts", factLinks.length ? factLinks : ["No runtime fact."]),
    createListSection("Trusted marks", marks),
    createListSection("Assumptions", assumptionLinks),
  ];
}

function findRootCause(goal) {
  return report.root_causes?.find((cause) => cause.goal === goal);
}

function locateGoal(goal) {
  return findRootCause(goal)?.location ?? operations.get(getOperationName(goal))?.location;
}

function createGoalLink(goal, key = null) {
  const item = findBlockingItem(goal, key);
  if (item) return createLink("id", item.key, goal);
  const location = locateGoal(goal);
  return location ? [createLink("id", goal, goal), ` (${formatLocation(location)})`] : goal;
}

function describeDependency({ description, is_assumed: isAssumed, blocking_goal: goal }, blockers) {
  if (isAssumed) return [createElement("span.badge.accepted", "assumed"), ` ${description}`];
  if (!goal) return [createBadge("proven"), ` ${description}`];
  const key = blockers.find((blocker) => blocker.goal === goal)?.findings?.[0];
  const badge = createElement("span.badge.unknown", "blocked");
  return [badge, ` ${description}, by `, createGoalLink(goal, key)];
}

function listBlockerLines(blockers) {
  const reasons = blockers.flatMap(({ goal, verdict, cause, ...keys }) => [
    ...(keys.findings ?? []).map((key) => ({ goal, label: verdict, key })),
    ...(keys.accepted_findings ?? []).map((key) => ({ goal, label: "accepted", key })),
    ...(cause ? [{ goal, label: "unknown", cause }] : []),
  ]);
  return limitLines(reasons, ({ goal, label, key, cause }) => [
    createBadge(label),
    " ",
    createGoalLink(goal, key),
    ` · ${cause ?? `${key.kind} on ${key.target}`}`,
  ]);
}

function listEvidenceSections(item) {
  const { dependencies = [], blockers = [] } = item.obligation ?? {};
  const diagrams = (item.finding?.segments ?? []).map((segment, index) =>
    createDiagram(item.stepLocations, segment, item.headings[index]),
  );
  return [
    item.label === "proven" ? listProofSections(item.obligation) : diagrams,
    createListSection("Missing facts", listMissingFacts(item).map(createFactLink)),
    item.notes.map(createNoteSection),
    createListSection("Dependencies", dependencies.map((x) => describeDependency(x, blockers))),
    createListSection("All checks that block it", listBlockerLines(blockers)),
  ];
}

function createChangeSection({ change, change_text: text }) {
  const causes = change.causes.map((cause) => createElement("li", formatProse(cause)));
  const heading = change.is_regression ? "Regression" : "Change";
  const section = createSection(`${heading} (${text})`, createElement("ul", causes));
  section.classList.add("callout", change.is_regression ? "unknown" : "renamed");
  return section;
}

function listItemDetails(item) {
  const name = getOperationName(item.id);
  const code = item.finding?.segments.at(-1).violation.code;
  const others = itemsByOperation.get(name).filter((other) => other !== item);
  const findings = others.filter((other) => other.id === item.id && other.finding);
  const siblings = others.filter((other) => !findings.includes(other));
  const blocked = (itemsByBlockingOperation.get(name) ?? []).filter((other) => other !== item);
  const subtitle = [
    formatLocation(item.location),
    item.isDependency && "Other operations depend on this check",
    code && (wording.violations[code]?.title ?? code),
  ];
  const hasReason = item.obligation || !item.change;
  return [
    createElement("h2", createBadge(item.label), " ", item.id),
    createElement("p.muted", subtitle.filter(Boolean).join(" · ")),
    hasReason ? createElement("p.reason", formatProse(item.message)) : null,
    item.change ? createChangeSection(item) : null,
    createListSection("Other findings of this requirement", listItemLinks(findings)),
    listEvidenceSections(item),
    createListSection(`What ${name} blocks`, listItemLinks(blocked)),
    createListSection(`Also required of ${name}`, listItemLinks(siblings)),
  ];
}

function listFactParagraphs({ message, isMissing, factChange, items }) {
  const count = countObligations({ items, isMissing });
  const reason = isMissing
    ? `Declaring this fact could decide ${formatCount(count, "unknown")}.`
    : `${formatCount(count, "proof")} consumed this fact, directly or through a dependency.`;
  const baseValue = factChange?.base_value;
  const baseText = baseValue == null ? "does not declare it" : `has ${formatFactValue(baseValue, factChange.path)}`;
  return [
    isMissing ? null : createElement("p", "Declared as ", createElement("code", message)),
    factChange ? createElement("p.callout.renamed", `The base ${baseText}.`) : null,
    createElement("p.reason", count || isMissing ? reason : "No proof consumed this fact."),
  ];
}

function listGroupDetails(group, showItems) {
  const text = `${formatCount(group.items.length, "proof")} would be void unless ${group.message}.`;
  return [
    createElement("h2", group.key),
    group.parameter === "fact" ? listFactParagraphs(group) : createElement("p.reason", formatProse(text)),
    group.items.length ? createButton("button", showItems, "Show them in the list") : null,
    createListSection("Obligations", listItemLinks(group.items)),
  ];
}

// A check without an execution has no row.
function listBlockerDetails(goal, blocked) {
  const [name, location, { reason } = {}] = [getOperationName(goal), locateGoal(goal), findRootCause(goal)];
  const subtitle = [location && formatLocation(location), "Other operations depend on this check"];
  return [
    createElement("h2", createBadge("unknown"), " ", goal),
    createElement("p.muted", subtitle.filter(Boolean).join(" · ")),
    createElement("p.reason", formatProse(reason || "It is not proven, and has no execution.")),
    createListSection("What it blocks", listItemLinks(blocked)),
    createListSection(`Required of ${name}`, listItemLinks(itemsByOperation.get(name) ?? [])),
  ];
}

function listAbsenceDetails(key) {
  const name = getOperationName(key);
  const isBlocked = ({ obligation: { blockers = [], dependencies = [] } }) =>
    blockers.some(({ goal }) => goal === key) || dependencies.some((x) => x.blocking_goal === key);
  const blocked = (itemsByBlockingOperation.get(name) ?? []).filter(isBlocked);
  if (blocked.length) return listBlockerDetails(key, blocked);
  return [
    createElement("h2", `${key} is not in this report`),
    createElement("p.reason", "It may have been fixed, renamed or removed, or not be selected."),
    createListSection(`Required of ${name}`, listItemLinks(itemsByOperation.get(name) ?? [])),
  ];
}
