// The list. It holds the rows around the selection, and grows at either end as it scrolls.

const ROW_BATCH_SIZE = 100;
const SCROLL_MARGIN_PIXELS = 1000;

class EntryList {
  #element;
  #onClick;
  #entries = [];
  #start = 0;

  constructor(element, onClick) {
    this.#element = element;
    this.#onClick = onClick;
    element.addEventListener("scroll", () => this.#extendRows());
  }

  setEntries(entries) {
    this.#entries = entries;
    this.#start = 0;
    this.#element.replaceChildren();
  }

  // An index of -1 selects nothing.
  selectRow(index) {
    const element = this.#element;
    if (!element.children[Math.max(index, 0) - this.#start]) {
      this.#start = Math.max(index - ROW_BATCH_SIZE, 0);
      element.replaceChildren(...this.#createRows(this.#start, Math.max(index, 0) + ROW_BATCH_SIZE));
    }
    const row = element.children[index - this.#start];
    element.querySelector("[aria-selected]")?.removeAttribute("aria-selected");
    element.setAttribute("aria-activedescendant", row?.id ?? "");
    row?.setAttribute("aria-selected", "true");
    row?.scrollIntoView({ block: "nearest" });
  }

  #extendRows() {
    const element = this.#element;
    const end = this.#start + element.childElementCount;
    if (element.scrollTop + element.clientHeight + SCROLL_MARGIN_PIXELS > element.scrollHeight) {
      element.append(...this.#createRows(end, end + ROW_BATCH_SIZE));
    }
    if (this.#start > 0 && element.scrollTop < SCROLL_MARGIN_PIXELS) {
      const [start, height] = [Math.max(this.#start - ROW_BATCH_SIZE, 0), element.scrollHeight];
      element.prepend(...this.#createRows(start, this.#start));
      element.scrollTop += element.scrollHeight - height;
      this.#start = start;
    }
  }

  #createRows(start, end) {
    return this.#entries.slice(start, end).map((entry, i) => this.#createRow(entry, start + i));
  }

  #createRow(entry, index) {
    const { items, isMissing, change, finding } = entry;
    const usage = items && formatCount(countObligations(entry), isMissing ? "unknown" : "proof");
    const label = getLabel(entry) ?? (isMissing ? "unknown" : "proven");
    // The end of a summary is cut off, so it starts with what tells the findings of one check apart.
    const hasSiblings = finding?.kind && itemsByOperation.get(getOperationName(entry.id)).some((x) => x !== entry && x.id === entry.id);
    const prefix = hasSiblings ? `${entry.key.slice(entry.id.length + 2, -1).replace(/^dependency, /, "")} · ` : "";
    const summary = change && !finding ? `${change.kind}: ${change.causes.join("; ")}` : prefix + entry.message;
    const row = createElement(
      "div.row",
      createElement("span.name", addBreakPoints(items ? entry.key.replace("runtime.", "") : entry.id)),
      createElement(`span.badge.${label}`, usage ?? label),
      createElement("span.summary.muted", formatProse(summary)),
    );
    row.id = `row-${index}`;
    row.setAttribute("role", "option");
    row.setAttribute("aria-posinset", index + 1);
    row.setAttribute("aria-setsize", this.#entries.length);
    row.addEventListener("click", () => this.#onClick(entry));
    return row;
  }
}
