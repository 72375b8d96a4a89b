// The nodes of the map: services, topics, flows and externals, with their senders and receivers.

const NODE_LABELS = ["disproven", "unknown", "accepted", "proven", "unchecked"];
const NODE_KINDS = { service: "Services", topic: "Topics", flow: "Flows", external: "Externals" };

function compareNodes(a, b) {
  return NODE_LABELS.indexOf(a.label) - NODE_LABELS.indexOf(b.label) || (a.key > b.key) - (a.key < b.key);
}

// Returns, for each obligation of the report and each failed rollout, its most severe row.
function mapWorstItems() {
  const failedRollouts = (wording.rollout?.obligations ?? []).filter(({ verdict }) => verdict !== "proven");
  const worst = new Map([...report.obligations, ...failedRollouts].map(({ id }) => [id, null]));
  for (const item of items.filter(({ id, obligation }) => obligation && worst.has(id))) {
    const known = worst.get(item.id);
    if (!known || NODE_LABELS.indexOf(item.label) < NODE_LABELS.indexOf(known.label)) worst.set(item.id, item);
  }
  return [...worst].filter(([, item]) => item);
}

function formatVerdictCounts(obligations) {
  const counts = NODE_LABELS.map((label) => [label, obligations.filter((x) => x.label === label).length]);
  const parts = counts.filter(([, count]) => count).map(([label, count]) => `${count.toLocaleString("en")} ${label}`);
  return parts.join(", ") || "no obligation";
}

// A topic has the obligations of the operations that subscribe to it.
function listNodes() {
  const nodes = new Map();
  const getNode = (key) => {
    if (!nodes.has(key)) {
      const [, kind, id] = key.match(/^(\S+) (.*)$/s);
      nodes.set(key, { parameter: "node", key, kind, id, obligations: [], senders: new Set(), receivers: new Set() });
    }
    return nodes.get(key);
  };
  const getService = (name) => getNode(`service ${name.split(".")[0]}`);
  const addEdge = (sender, receiver) => {
    if (sender === receiver) return;
    sender.receivers.add(receiver);
    receiver.senders.add(sender);
  };
  for (const [name, { owner, tier }] of Object.entries(report.services)) Object.assign(getService(name), { owner, tier });
  for (const key of Object.keys(report.digests)) if (/^(topic|external) /.test(key)) getNode(key);
  for (const [name, { targets = [], statement_counts: counts = [] }] of operations) {
    targets.forEach((key, index) => {
      if (key.startsWith("operation ")) addEdge(getService(name), getService(key.slice("operation ".length)));
      if (!/^(topic|external) /.test(key)) return;
      if (index === 0) addEdge(getNode(key), getService(name));
      if (index > 0 || counts[0]?.[1]) addEdge(getService(name), getNode(key));
    });
  }
  for (const [id, item] of mapWorstItems()) {
    const [name, { intent }] = [getOperationName(id), item.obligation];
    const node = name.includes(".") ? getService(name) : getNode(`${intent?.flow ? "flow" : "external"} ${name}`);
    const [input = ""] = operations.get(name)?.targets ?? [];
    for (const holder of input.startsWith("topic ") ? [node, getNode(input)] : [node]) holder.obligations.push(item);
    for (const step of intent?.flow ? (intent.steps ?? []) : []) addEdge(getService(step.operation), node);
  }
  for (const node of nodes.values()) {
    node.obligations.sort(compareNodes);
    node.label = node.obligations[0]?.label ?? "unchecked";
    const subject = [node.kind, node.owner && `of ${node.owner}`, node.tier && `in the tier ${node.tier}`];
    node.message = `${subject.filter(Boolean).join(" ")}: ${formatVerdictCounts(node.obligations)}`;
  }
  const kinds = Object.keys(NODE_KINDS);
  return [...nodes.values()].sort(
    (a, b) => NODE_LABELS.indexOf(a.label) - NODE_LABELS.indexOf(b.label) || kinds.indexOf(a.kind) - kinds.indexOf(b.kind) || compareNodes(a, b),
  );
}

const nodes = listNodes();
entriesByParameter.node = new Map(nodes.map((node) => [node.key, node]));
