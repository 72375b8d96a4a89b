// Matches the words of the filter with items and groups.

const serviceNames = new Set(Object.keys(report.services).map((name) => name.toLowerCase()));

const namesWithSpaces = [...operations.keys(), ...serviceNames]
  .map((name) => name.toLowerCase())
  .filter((name) => /\s/.test(name));

function getSearchText(entry) {
  const { key, message, obligation, change, finding } = entry;
  entry.searchText ??= [
    key,
    message,
    obligation?.rule,
    obligation?.cause,
    change?.kind,
    ...(change?.causes ?? []),
    ...(finding?.segments ?? []).map((segment) => segment.violation.code),
  ]
    .join(" ")
    .toLowerCase();
  return entry.searchText;
}

// Returns the name of an entry from its service on, as in `billing.charge/idempotency`.
function getQualifiedName({ id, items }) {
  return (items ? id : id.replace(/^(table|request) (?=[^/]*$)/, "")).toLowerCase();
}

// Matches `*` by the earliest occurrence of each part, which needs no backtracking.
function matchesGlob(text, [first, ...parts]) {
  const last = parts.pop();
  let index = text.startsWith(first) ? first.length : Infinity;
  for (const part of parts) {
    const start = text.indexOf(part, index);
    index = start < 0 ? Infinity : Math.max(index, start + part.length);
  }
  return index + last.length <= text.length && text.endsWith(last);
}

// A glob, or a word that starts with a service, selects by name. Other rows often mention it.
function createMatcher(word) {
  if (word.includes("*")) {
    const parts = word.split("*");
    return (entry) => [getQualifiedName(entry), entry.key.toLowerCase()].some((x) => matchesGlob(x, parts));
  }
  if (!serviceNames.has(word.split(".")[0])) return (entry) => getSearchText(entry).includes(word);
  const prefix = word.includes(".") ? word : `${word}.`;
  return (entry) => `${getQualifiedName(entry)}.`.startsWith(prefix);
}

// A space within the name of a service or an operation does not end a word.
function splitWords(query) {
  const isProtected = new Array(query.length).fill(false);
  for (const name of namesWithSpaces) {
    const start = query.indexOf(name);
    if (start >= 0) isProtected.fill(true, start, start + name.length);
  }
  const separated = query.replace(/\s/g, (space, index) => (isProtected[index] ? space : "\0"));
  return separated.split("\0").filter(Boolean);
}

function filterEntries(entries, query) {
  const matchers = splitWords(query.toLowerCase()).map(createMatcher);
  return entries.filter((entry) => matchers.every((matches) => matches(entry)));
}
