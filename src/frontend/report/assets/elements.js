// Element constructors and number formats. Strings become text nodes and are never parsed as HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat(Infinity)) if (child) element.append(child);
  return element;
}

// `children` may be nested arrays; falsy entries are omitted.
function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

// Returns the nodes by key: the type, the attribute data-key, and the index among equal ones.
function indexNodes(nodes) {
  const counts = new Map();
  return new Map([...nodes].map((node) => {
    const key = `${node.nodeName} ${node.dataset?.key ?? ""}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
    return [`${counts.get(key)} ${key}`, node];
  }));
}

// An element with the attribute data-static keeps its content, and a details element its state.
function updateNode(current, node) {
  if (current instanceof Text) {
    if (current.data !== node.data) current.data = node.data;
  } else if (!current.hasAttribute("data-static")) {
    for (const name of current.getAttributeNames()) {
      if (name !== "open" && !node.hasAttribute(name)) current.removeAttribute(name);
    }
    for (const { name, value } of node.attributes) if (name !== "open") current.setAttribute(name, value);
    updateChildren(current, ...node.childNodes);
  }
}

// Makes the children of `parent` equal to `nodes`, without the falsy ones. Nodes with the same key
// stay in the document, so selected text, scroll positions and open details survive an update.
function updateChildren(parent, ...nodes) {
  const currentNodes = indexNodes(parent.childNodes);
  const newNodes = indexNodes(nodes.filter(Boolean));
  for (const [key, current] of currentNodes) if (!newNodes.has(key)) current.remove();
  let next = parent.firstChild;
  for (const [key, node] of newNodes) {
    const current = currentNodes.get(key);
    if (current) updateNode(current, node);
    // Moving a node would end a selection in it, so the others move around that node.
    if (current && (current === next || current.contains(getSelection().anchorNode))) next = current.nextSibling;
    else parent.insertBefore(current ?? node, next);
  }
}

function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}

function createBadge(text, color) {
  return createElement("span", { class: `badge ${color}` }, text);
}

function createCode(text) {
  return createElement("code", {}, text);
}

// A long name wraps after a slash if it can.
function createName(text) {
  return createElement("bdi", { class: "name", title: text },
    text.split(/(?<=\/)/).map((part, index) => [index > 0 && createElement("wbr", {}), part]));
}

function createDetails(title, ...children) {
  return createElement("details", {}, createElement("summary", {}, title), children);
}

// `keys` identify the rows across updates.
function createTable(headings, rows, keys = []) {
  const createRow = (tag, cells, key = "") =>
    createElement("tr", { "data-key": key }, cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("div", { class: "scroll" },
    createElement("table", {},
      createElement("thead", {}, createRow("th", headings)),
      createElement("tbody", {}, rows.map((cells, index) => createRow("td", cells, keys[index])))));
}

function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

function formatCount(count) {
  return countFormat.format(count);
}

function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toLocaleString();
}

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(seconds < 10 ? 1 : 0)}s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes}m ${Math.floor(seconds % 60)}s`;
  return `${Math.floor(minutes / 60)}h ${minutes % 60}m`;
}
