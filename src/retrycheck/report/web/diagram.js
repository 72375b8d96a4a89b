// A sequence diagram of one execution: a list of steps, laid out on a grid of lifelines.

// With less room than this for each participant, the steps are a plain list.
const MIN_PARTICIPANT_PIXELS = 84;

const OLD_RELEASE_SUFFIX = "/base";
const INBOUND_KINDS = ["reply", "timeout"];

// Returns the participants of an event, as formats/lifelines.py does: the ends of an arrow, or one.
function listEnds({ attempt, kind, operation, sender, target }) {
  if (attempt == null) return [];
  const isCall = kind === "call" || INBOUND_KINDS.includes(kind);
  const names = operation
    ? [sender, operation, isCall ? target : null].map((name) => name?.split(".")[0])
    : [`attempt ${attempt}`, target];
  const ends = [...new Set(names.filter((name) => name != null))];
  return INBOUND_KINDS.includes(kind) ? ends.reverse() : ends;
}

// Returns [name, detail] of each attempt or service, and then of their targets.
function listParticipants(events) {
  const details = new Map();
  for (const { attempt, operation, input_index: inputIndex } of events) {
    if (attempt == null) continue;
    if (operation) details.set(operation.split(".")[0], null);
    else details.set(`attempt ${attempt}`, `input ${inputIndex + 1}`);
  }
  const names = new Set([...details.keys(), ...events.flatMap(listEnds)]);
  return [...names].map((name) => [name, details.get(name)]);
}

// A participant has two grid columns, and its lifeline is the grid line between them.
function getLifeline(participants, name) {
  return 2 * participants.findIndex(([other]) => other === name) + 2;
}

function createArrow(event, source, target) {
  const arrow = createElement(`div.arrow.${source < target ? "rightward" : "leftward"}`);
  arrow.classList.toggle("answer", INBOUND_KINDS.includes(event.kind));
  arrow.style.gridColumn = `${Math.min(source, target)} / ${Math.max(source, target)}`;
  return arrow;
}

function createSpeaker({ attempt, operation }) {
  if (attempt == null) return null;
  if (operation == null) return createElement("span.speaker", `attempt ${attempt}: `);
  return createElement("span.muted", `${operation}, attempt ${attempt}: `);
}

function createStep(event, participants) {
  // The text of a publish, and of a write outside a transaction, already states its change.
  const changes = (event.changes ?? []).filter((x) => event.kind !== "publish" && !event.text.includes(x));
  const content = createElement(
    "div",
    createSpeaker(event),
    event.is_fault ? createElement("strong", "Fault: ") : null,
    formatProse(event.text),
    changes.map((text) => createElement("div.change", text)),
  );
  const step = createElement(event.is_fault ? "li.step.fault" : "li.step", content);
  if (event.attempt != null) step.style.setProperty("--attempt", event.attempt - 1);
  const lifelines = listEnds(event).map((name) => getLifeline(participants, name));
  content.className = ["note everyone", "note", "label"][lifelines.length];
  if (lifelines.length > 0) content.style.gridColumn = `${Math.min(...lifelines)} / -1`;
  if (lifelines.length > 1) step.append(createArrow(event, ...lifelines));
  return step;
}

function createGrid(participants, steps) {
  const headings = participants.map(([name, detail]) =>
    createElement(
      "div.participant",
      addBreakPoints(name, /(?<=[._])/),
      detail && createElement("div.muted", detail),
    ),
  );
  const header = createElement("div.participants", headings);
  const footer = header.cloneNode(true);
  footer.setAttribute("aria-hidden", "true");
  const grid = createElement("div.grid", header, createElement("ol.steps", steps), footer);
  grid.style.setProperty("--participant-count", Math.max(participants.length, 1));
  return grid;
}

function describeStep(stepLocations, segment, index) {
  const { step } = segment.events[index] ?? segment.violation;
  const location = step && stepLocations[`${step.operation}#${step.index}`];
  const count = segment.events.length;
  const name = index < count ? `Step ${index + 1} of ${count}` : "Violation";
  if (!location) return name;
  const isInBase = step.operation.endsWith(OLD_RELEASE_SUFFIX);
  return `${name} · ${isInBase ? `${location.file}:${location.line} in the base` : formatLocation(location)}`;
}

function createDiagram(stepLocations, segment, heading) {
  const participants = listParticipants(segment.events);
  const steps = segment.events.map((event) => createStep(event, participants));
  const violation = createElement("div.violation", formatProse(segment.violation.text));
  steps.push(createElement("li.step", violation));
  const status = createElement("span.position");
  status.setAttribute("role", "status");
  let currentIndex;

  function showStep(index) {
    currentIndex = Math.max(0, Math.min(index, steps.length - 1));
    steps.forEach((step, i) => {
      step.classList.toggle("future", i > currentIndex);
      step.setAttribute("aria-current", i === currentIndex ? "step" : "false");
    });
    const text = createElement("span.screen-reader", ` ${steps[currentIndex].textContent}`);
    status.replaceChildren(escapeControls(describeStep(stepLocations, segment, currentIndex)), text);
  }

  function moveToStep(index) {
    showStep(index);
    // The controls and the participants are sticky, and their heights depend on their texts.
    const stickyPixels = controls.offsetHeight + diagram.querySelector(".participants").offsetHeight;
    diagram.style.setProperty("--controls-height", `${controls.offsetHeight}px`);
    steps[currentIndex].style.scrollMarginTop = `${stickyPixels + 8}px`;
    steps[currentIndex].scrollIntoView({ block: "nearest" });
  }

  const controls = createElement(
    "div.controls",
    createButton("button", () => moveToStep(0), "First"),
    createButton("button", () => moveToStep(currentIndex - 1), "← Previous"),
    createButton("button", () => moveToStep(currentIndex + 1), "Next →"),
    createButton("button", () => moveToStep(Infinity), "Last"),
    status,
  );
  const diagram = createElement("div.diagram", controls, createGrid(participants, steps));
  new ResizeObserver(() => {
    const isCompact = diagram.clientWidth < participants.length * MIN_PARTICIPANT_PIXELS;
    // A change of the height within this callback would be reported as a loop.
    requestAnimationFrame(() => {
      diagram.classList.toggle("compact", isCompact);
      diagram.style.setProperty("--controls-height", `${controls.offsetHeight}px`);
    });
  }).observe(diagram);
  diagram.addEventListener("keydown", (event) => {
    const offset = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity }[event.key];
    if (offset === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    moveToStep(currentIndex + offset);
  });
  steps.forEach((step, index) => step.addEventListener("click", () => showStep(index)));
  showStep(Infinity);
  const scenario = [
    ...segment.inputs.map((text, i) => [`Input ${i + 1}`, text]),
    ...(segment.initial_rows.length ? [["Initially", segment.initial_rows.join("; ")]] : []),
  ];
  return createSection(heading, createDefinitions(scenario), diagram);
}

function createDefinitions(entries) {
  const items = entries.map(([term, text]) => [createElement("dt", term), createElement("dd", text)]);
  return createElement("dl", items);
}
